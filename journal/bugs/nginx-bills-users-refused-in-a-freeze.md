# nginx billed users whom it refused while all nodes were frozen

**Found by** a model that tested the gateways on real processes.

**How it showed.** After a freeze of 18 s, 36 requests that had got 503 stayed billed.

**Cause.** The charges waited in the nodes' sockets, and were made when the nodes woke. The withdrawals needed new connections, which nginx gave up after a second each.

**Fix.** If no node takes a withdrawal at once, nginx tries again and waits ten minutes for each. It withdraws nothing if the charge reached no node, so new users are still refused quickly. The script then billed 1,294 and served 1,294.

**Not chosen.** A node could skip a charge whose caller has hung up, but that misses those that were under way when it froze.

**Cost.** A user whose charge is in doubt gets the 503 only when a node wakes.

**Test.** `test_nginx_withdraws_a_charge_that_frozen_nodes_make_later`.
