# A grant whose key was `.` or `..` could not be taken back

**Found by** a model that tested the TypeScript client.

**How it showed.** Python and TypeScript made such a grant, and called its take-back `invalid`. Through nginx, the take-back of a key with many `../` ended `unknown`.

**Cause.** They put the key in the path, as the command line did. Only the console used `grants/-?key=`, which nodes of 0.6.0 take too.

**Fix.** The two clients use that form for a key with a dot, and the command line always does. All three then took back each such grant through nginx. It costs nothing.

**Test.** `test_a_grant_is_listed_and_taken_back` in the clients' shared scenarios has three such keys. The command line has no test of this in CI.
