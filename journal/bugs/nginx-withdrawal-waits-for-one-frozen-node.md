# nginx kept users waiting for the one node that stayed frozen

**Found by** a model that tested [an earlier fix](nginx-bills-users-refused-in-a-freeze.md) on real processes.

**How it showed.** All three nodes were frozen, and two woke. 45 s later, 13 of 40 users still waited, and an unserved request stayed billed.

**Cause.** A patient withdrawal waited ten minutes for the first node that it called.

**Fix.** It now goes round the nodes eight times, and waits 10 s for each. Only then does it wait ten minutes for each, since nginx allows a call ten redirections. The script then billed 1,123 and served 1,123, and nobody waited.

**Not chosen.** Mirrors could ask all nodes at once, and answer the user first. Each request in doubt would then hold four of nginx's connections, and two of those for as long as one node stayed frozen.

**Cost.** A user can wait for a try or two at the frozen node after the others have woken. If all stay frozen for over four minutes, each such try can again take ten, and the refund comes after it.

**Tests.** `test_nginx_takes_a_withdrawal_past_a_node_that_stays_frozen`, and the script in `testing/fixed-faults`.
