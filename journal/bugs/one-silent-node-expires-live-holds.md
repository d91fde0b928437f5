# One silent node expired holds under running work

**Found by** a model, the tester "clients".

**How it showed.** With a follower paused and a time to live of 3 s, 7 of 30 holds expired, and 300 of overage followed.

**Cause.** An extension left with 2 s to spare, and waited 2.25 s for the silent node.

**Fix.** In Python and TypeScript an extension gets a third of the time to live, at least 250 ms. A node that lets an attempt run out without a response is left, also in a shared batch. Java already leaves one after half a second.

**Cost.** With a very short time to live, a slow node is left sooner.

**Tests.** `test_an_extension_waits_for_a_third_of_the_time_to_live_at_most`.
