# The HTTP clients hung up before a slow node could answer

**Found by** a model, the tester "clients", by reading.

**How it showed.** With a node whose answers take 3 s, no Python scope ever started: every reserve ended `unknown`. A commit could not have been confirmed either.
TypeScript waited longer only while no node responded to anything, so a quick answer to another call kept it at the same bound (shown in a unit test).

**Cause.** Each request got 2.25 s, but a node beside a far leader takes up to 5.5 s, and more if the leader's answers have been late.

**Fix.** A call counts its tries that timed out. The third gets 6.75 s and later ones 20 s. In Python a connection that was never made does not count.

**Not taken.** A longer time for each node: a paused node would then hold calls for longest in a failover. A longer first try has the same cost.

**Cost.** Every such call first spends 4.5 s on two tries, so the default timeout is enough for answers that take up to about 5.4 s. A call that meets three silent nodes in a row
spends the rest of the default timeout on the third. So did the calls in its batch, until such calls got [batches of their own](slow-call-holds-its-batch.md).

**Test.** `test_a_call_that_nodes_take_and_do_not_answer_in_time_gets_longer`, and "a call that keeps timing out gets longer" in TypeScript.
