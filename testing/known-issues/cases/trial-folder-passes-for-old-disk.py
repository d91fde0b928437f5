"""A folder that ran in a trial copy of the cluster changes none of the real cluster's answers.

Copies of all three folders are tried out under the same addresses, as on another network. The real
cluster then gets further in every range. All three crash, and node1 comes back on its folder from
the trial and is made to lead. With CONTROL=1 it comes back on the copy as it was before the trial.
"""

import shutil

from fleet import CONTROL, Fleet, audit, charge_all, limits, ranges, say
from harness import SCRATCH, call, eventually, require, verdict

ALL = range(3)


def start_all():
    for node in ALL:
        fleet.start(node)
    fleet.wait_ready(*ALL)


def node1_leads_all():
    others = [found for found in ranges() if found["leader"] != "node1"]
    for found in others:
        move = {"range": found["id"], "from": found["leader"], "to": "node1", "leader_only": True}
        call("POST", "/v1/admin/move", move)
    return not others


fleet = Fleet()
fleet.found(ALL)
limits()
fleet.kill(*ALL)
for node in ALL:
    shutil.copytree(fleet.data(node), SCRATCH / f"real{node}")
start_all()
tried = charge_all("trial")
require(len(tried) == 24, "the trial does not decide")
fleet.kill(*ALL)
shutil.copytree(fleet.data(1), SCRATCH / "trial")

for node in ALL:
    fleet.put_back(node, SCRATCH / f"real{node}")
start_all()
acknowledged = {}
for turn in range(6):
    acknowledged |= charge_all(f"real{turn}")
require(len(acknowledged) == 6 * 24, "the real cluster does not decide")
# Another election puts the real cluster ahead in every range, the directory too.
fleet.kill(*ALL)
start_all()

# A node that ran on would have seen node1's newer disk, and have it rebuilt.
fleet.kill(*ALL)
fleet.put_back(1, SCRATCH / ("real1" if CONTROL else "trial"))
for node in ALL:
    fleet.start(node)
fleet.wait_ready(0, 2)
if fleet.ready(1, 30):
    say("node1 leads every range:", eventually(node1_leads_all, 20))
say("node1's exit code:", fleet.process[1].poll(), fleet.log(1, "ERROR")[:1])
found, foreign = audit(acknowledged, 0, 10), audit(tried, 0, 10)["kept"]
verdict(
    f"acknowledged charges: {dict(found)}; keys of the trial that count as charged: {foreign} of 24",
    found["gone"] or foreign,
)
