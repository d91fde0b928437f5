# A withdrawal that got 202 could be lost

**Found by** a model that tested release 0.8.0 on real processes.

**How it showed.** One changed character in each file of `follow-ups/` left 50 of 50 withdrawn requests billed, with no key in the log and no file to look at. A withdrawal without its charge's amount got 202 and was dropped in silence. By reading, a lost disk or a restore dropped every withdrawal that waited.

**Cause.** The 202 said only that one disk had the call. A file had one checksum and was deleted if that failed. Every final answer to the finish-only charge was taken to mean that nothing was billed, `mismatch` too.

**Fix.** A node tries a withdrawal at once, and answers 202 only when the cluster has decided it. Otherwise it stores it and answers 500, and the supplied nginx settings then give it to every other node that they reach. A file has its calls twice, and one that is damaged twice is kept. A `mismatch` leads to the refund, and any other refusal is logged and passed on.

Nodes could have copied withdrawals to each other. That needs a new message, and helps only while a peer can be reached, when the proxy can reach that peer too. The code 500 was chosen because nginx can try the next node after it, and can tell it from its own 502 and 504. With a 504, the settings of 0.8.0 would hold each user for minutes in an outage.

**Cost.** A 202 takes two commits, and not one write to disk. In an outage the first withdrawals of a workspace wait up to 2.5 s at each node, and later ones only for the disk. The files are twice as large. A withdrawal that reached only one node still depends on that disk, but nobody is told that it is safe.

**Tests.** `GateTest`, `test_a_withdrawal_is_made_by_its_202_whatever_amount_it_repeats`, `test_nginx_leaves_an_undecided_withdrawal_with_every_node`, `withdrawal-that-mismatches-is-dropped-unlogged.py` and `damaged-follow-ups-are-dropped-unnamed.py`.
