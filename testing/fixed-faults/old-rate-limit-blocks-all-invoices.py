"""One customer's past plan must not make a month's invoices impossible to export for all the
others.

A customer's `t` is set per minute by mistake, used for 45 minutes, and replaced by the monthly
plan. On 3 February the recipe of docs/invoices.md must give both customers' monthly rows. CONTROL=1
corrects the mistake after 30 minutes.
"""

import itertools
import os
import time

from harness import (
    URL,
    Nodes,
    charge,
    eventually,
    instant,
    put,
    require,
    settle,
    tallyhall,
    verdict,
)

nodes = Nodes(3, ("--testing", "--warm-up-seconds=0")).start_all()
YEAR = time.gmtime().tm_year + 1
START = f"{YEAR}-01-20T10:00:10Z"
nodes.set_clocks(START)
put("bystander", 1000)
charge("bystander", "k", 5)
put("mistyped", 1000, "minute")
for minute in range(30 if os.environ.get("CONTROL") else 45):
    wanted, tries = instant(START) + 60 * minute, itertools.count()
    for i in range(3):
        settle("POST", "/v1/testing/skew", {"ms": int((wanted - time.time()) * 1000)}, i)

    def stamp():
        return instant(charge("mistyped", f"{minute}-{next(tries)}")["decided_at"])

    require(eventually(lambda: stamp() >= wanted - 5, 15), "the clocks did not move")
put("mistyped", 10**6, replace=True)
charge("mistyped", "k", 77)

nodes.set_clocks(f"{YEAR}-02-03T10:00:00Z")
done = tallyhall(
    "export", "--period", "month", "--ended-between", f"{YEAR}-01-03", f"{YEAR}-02-03", "--url", URL
)
monthly = done.stdout.count(f'"{YEAR}-01-01T00:00:00Z","{YEAR}-02-01T00:00:00Z"')
print(done.stderr.strip())
verdict(f"exit {done.returncode}, with {monthly} of 2 monthly rows", monthly != 2)
