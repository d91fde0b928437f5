"""Two nodes. node1 is stopped and moved to a new address, with the vouch that its log asks for. Its
old machine starts again with the folder that was left there. node0 answers it, saying that node1
runs elsewhere, so it waits. `status` through it prints a vouch. A replica refuses that while the
node that it waits for answers, so no key may be decided twice. CONTROL=1: nobody vouches.
"""

import shutil
import time

from fleet import CONTROL, Fleet, call, charge_all, limits, say, waits
from harness import eventually, is_healthy, require, verdict

VOUCH = {"node": "node1", "accept_loss": True}
fleet = Fleet()
fleet.found(range(2))
limits(size=1000)
fleet.stop(1)
shutil.copytree(fleet.data(1), fleet.data(3))
fleet.start(3, name="node1", seeds=[0, 3])
fleet.wait_live(3)
require(eventually(lambda: fleet.log(3, "CopyCheck"), 40), "the moved node asks for nothing")
require(
    eventually(lambda: call("POST", "/v1/admin/vouch", VOUCH, 3)["status"] == "ok", 40),
    "the move's vouch was refused",
)
fleet.wait_ready(3)
first = charge_all("job", 3, amount=600)
require(len(first) == 24, "the charges failed")
fleet.start(1)
fleet.wait_live(1)
time.sleep(8)
say("node0 has logged:", fleet.log(0, "Refusing")[:1])
say("status through the old machine:", dict(waits(1)))
if not CONTROL:
    say("vouch:", call("POST", "/v1/admin/vouch", VOUCH, 1).get("message"))
twice = sum(first[key] != at for key, at in charge_all("job", 1, 6, 600).items())
time.sleep(10)
verdict(
    f"the old machine is ready: {is_healthy('ready', 1)}; keys decided twice: {twice} of 24", twice
)
