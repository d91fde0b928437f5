# The console applied a plan that was edited after its review

**Found by** a model that tested the console in Chromium.

**How it showed.** The dialog said that a limit would go to 5,000. The plan was edited, and confirming set the limit to 10.

**Cause.** The request names the workspace's version, and cannot name the plan's.

**Fix.** The console reads the plan again just before it sends the change, and refuses if its version differs. If the answer still shows another version, it says so.

**Cost.** One more read. An edit between that read and the change is only reported, since refusing it would need a new field in the API.

**Test.** "refuses a plan that was edited since its review" in `testing/console/support.test.js`.
