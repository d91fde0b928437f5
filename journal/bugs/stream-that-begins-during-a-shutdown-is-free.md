# A model that began to answer during a shutdown was free

**Found by** a model that tested the clients on real processes.

**How it showed.** A scope was open at SIGTERM, and its model began 3 s later and streamed until the drain ended. Nothing was billed or logged, in all three clients.

**Cause.** The close or exit looked for estimates only once. Java ended the hold with a report of zeros, after which no estimate could go on it. Python and Node.js watched for a signal to themselves only if the close had left estimates.

**Fix.** Python and Node.js begin that watch at the first estimate after a close, and Node.js bills such estimates on a hold that has ended too. Java keeps the hold of a stream's scope that has a model's meters and nothing on them. It logs any other estimate that it cannot keep safe, and again whenever that has doubled.

**Cost.** If such a Java scope never ends, what it counted on other meters is billed when its hold expires, and not at the close.

**Tests.** The JVM that drains in `test_random_scopes.py`, each client's tests of exits, and `stream-that-begins-during-a-shutdown-is-free.py`.
