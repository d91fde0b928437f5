# A leader whose disk hung went on leading

**Found by** a model, the tester "outside".

**How it showed.** With one node's reads or syncs blocked, a resend got `unknown` for 90 s beside two sound replicas, and `status` said healthy.

**Cause.** Nothing timed reads, and syncs were judged only at 10 requests a second or more.

**Fix.** `HangWatch` notices a log write or look-up that stays the oldest for four looks, a second apart. The node then counts as having an unwritable disk, so it hands over its leadership.

**Not taken.** The age of the oldest job: under overload every node's queue is old, and all would stop.

**Cost.** `status` lists such a node as full, since earlier releases know no other word for it.

**Test.** `HungDiskTest`.
