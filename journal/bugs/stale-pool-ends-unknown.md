# After a NAT forgot its connections, a charge ended `unknown`

**Found by** a model, the tester "recorded".

**How it showed.** Both Python clients spent their timeout on one dead connection after another.

**Cause.** A timeout closed only the connection that had it.

**Fix.** It now closes the idle ones too. httpx cannot close only those, so each request borrows an httpx client of its own. The pool of a `transport` is left alone.

**Cost.** New connections after each timeout.

**Tests.** `test_one_silent_connection_condemns_the_idle_ones`.
