# The console showed only part of a job's bill

**Found by** a model testing the clients, in plain use. A stream that waits over a minute is committed for what it has used, and the rest is recorded under its record key.
The look-up said "Charged once: 0" for a job that was billed 500. No charge was wrong.

**Cause.** The look-up followed the record key only for an expired or released hold, and only for one link. Clients also record after a commit and after a restore, along a chain of keys in which they may skip some.

**Fix.** Every hold that is not open, and every key without a record, is followed along that chain until four keys in a row are missing. If a look-up fails, or after 32 keys, the page says where it stopped.
Work that a client had to put under a random key cannot be found this way; its log names it.

**Test.** Two in `testing/console/console.test.js`.
