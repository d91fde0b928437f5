# nginx billed users whom it turned away

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** While two disks stalled, users got 503 and stayed billed.

**Cause.** Under nginx's id a node cannot know whether another node has let the request in, so it refunded nothing. Only nginx knows, and it told nobody.

**Fix.** After a failure that leaves doubt, nginx repeats its call with `unserved=true`, and that node closes the key or refunds it. The key is a hash of nginx's secret id, so a `decide` token can withdraw only its own charges.

**Not chosen.** With keys that nodes make, each call that nginx repeats after a node's death could be billed twice.

**Cost.** A refused user waits for the second call too. The new settings need every node upgraded. A charge stays if every node is dead by then. [Frozen nodes](nginx-bills-users-refused-in-a-freeze.md) and [users who hang up](nginx-bills-users-who-gave-up.md) needed later fixes.

**Tests.** `test_nginx_bills_nobody_whom_it_turns_away_in_an_outage` and `test_only_its_secret_withdraws_a_charge`.
