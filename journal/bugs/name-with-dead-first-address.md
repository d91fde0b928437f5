# The Java client tried only a name's first address

**Found by** a model, the tester "t-clients".

**How it showed.** With one name for all nodes and the first down, every call ended `busy`.

**Cause.** `BackgroundResolver` always picked the first.

**Fix.** Each new connection takes the next address of the first one's family. That never reached a node that listens only on the other family, so after a failed connection the turns now include all addresses, until one works.

**Cost.** None.

**Tests.** `BackgroundResolverTest`.

**The same in Python.** `AsyncClient` got past an address that refuses, but spent every request's time on a silent one. A model that went through the testers' leads showed it with a scripted node.
It now begins after the address that was last silent (`test_a_name_whose_first_address_is_silent_is_reached_at_its_next`).
