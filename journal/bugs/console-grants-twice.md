# The console made a top-up twice

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** A grant got no answer. The worker closed the dialog, or reloaded the page, and entered it again. Both were made.

**Cause.** Each dialog made a new key, and nothing outlived the dialog.

**Fix.** The browser stores a grant before sending it, until its answer has been shown. The next grant on that limit first offers to send the stored one again, or to forget it. Other changes have a version or a fixed key, and cannot add up.

**Cost.** The browser keeps this for each address, so another node's console needed [a later fix](console-grants-twice-at-another-address.md).

**Tests.** The three "grants once" tests of `testing/console/support.test.js` each granted 1,000 for 500 before.
