# A proxy's JSON error made the console grant twice

**Found by** a model that tested the console in Chromium behind nginx.

**How it showed.** A grant's answer was lost, and the proxy's error page was JSON. The console said that nothing was changed, and forgot the key. Entering the grant again gave 1,000 for 500.

**Cause.** The console took any JSON for the node's answer. A proxy's JSON with the code 200 would also have passed for a success.

**Fix.** A reply counts only if it has one of the API's statuses, under that status's class of HTTP code. Redirects are not followed. The HTTP clients and the command line were read for the same mistake, and already check both.

**Cost.** None.

**Tests.** The three `a-proxys` cases of "grants once" in `testing/console/support.test.js`.
