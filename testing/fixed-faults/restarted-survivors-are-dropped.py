"""Of five nodes, only two come back after all were killed. They share a range, which decides.

They must pass /health/serving, though neither can become ready. Uses PORT to PORT + 29.
"""

from fleet import Fleet
from harness import charge, eventually, first_range, is_healthy, put, require, verdict

fleet = Fleet()
fleet.found(range(5))
put("acme", 1000)
survivors = [int(name[4:]) for name in first_range("acme")["replicas"][:2]]
fleet.kill(*range(5))
for i in survivors:
    fleet.start(i)
fleet.wait_live(*survivors)
answer = charge("acme", "k", node=survivors[0], seconds=90)
require(answer["status"] == "allowed", answer)

serving = eventually(lambda: all(is_healthy("serving", i) for i in survivors), 30)
ready = any(is_healthy("ready", i) for i in survivors)
verdict(f"serving: {serving}; ready: {ready}", not serving or ready)
