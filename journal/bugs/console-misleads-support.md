# The console showed old or incomplete facts

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** Lists stayed in full colour with their node dead, and one slow read froze a search for 164 s. A grown hold showed its first size, a grant that was taken back looked whole, and a downgrade hid usage and plots. A pasted space made a second grant. Back left a dialog over another customer, and a plan's review named no sizes.

**Cause.** A list rested for 30 times its last read, and its cache counted as a refresh. The other pages each read too little.

**Fix.** A list rests for at most a millisecond for each item, and asks for one item meanwhile. A key's page reads the open holds and the grants. A workspace's page reads removed limits, and history even if it no longer itemises. Keys of grants are trimmed, and names with spaces get a warning.

**Cost.** Those further reads. A token that may only read is still offered every change, since no call tells a token its scopes.

**Tests.** `testing/console/support.test.js`.
