"""A copy of a one-node cluster's folder is started at another address with the same settings, while
its original runs and can be reached. By core/cluster.md it asks its old address, writes the file
`copy`, and is never ready. CONTROL=1: the copy is given a seed.
"""

from fleet import CONTROL, Fleet, charge_all, limits
from harness import init, require, verdict

fleet = Fleet()
fleet.start(0)
init("--single")
fleet.wait_ready(0)
limits(size=1000)
fleet.snapshot(0, fleet.data(1))
first = charge_all("job", amount=600)
require(len(first) == 24, "the charges failed")
fleet.start(1, name="node0", seeds=[2] if CONTROL else None)
ready = fleet.ready(1, 25)
twice = sum(first[key] != at for key, at in charge_all("job", 1, 3, 600).items())
verdict(
    f"the copy is ready: {ready}; marked: {(fleet.data(1) / 'copy').exists()}; keys decided twice: {twice} of 24",
    ready or twice,
)
