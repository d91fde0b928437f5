"""The old folders of a moved cluster refuse every caller who has reached the new one.

All three nodes stop, move to other addresses by adoption, and decide some keys. The old folders are
then started while the moved nodes are cut off. They cannot tell that from a full stop, so they
decide for callers who send no epoch, as docs/promises.md says.
"""

import http.client
import json
import shutil

from fleet import WORKSPACES, Fleet, charge_all, limits
from harness import PORT, at_once, require, tallyhall, verdict

OLD, MOVED = [0, 1, 2], [3, 4, 5]


def charge_with(epoch, workspace, node):
    """Returns the status, and the epoch that the node gave."""
    link = http.client.HTTPConnection("127.0.0.1", PORT + node, timeout=15)
    body = json.dumps({"workspace": workspace, "key": "job", "amounts": {"t": 600}})
    link.request("POST", "/v1/charge", body, {"Tallyhall-Epoch": epoch} if epoch else {})
    answer = link.getresponse()
    return json.load(answer)["status"], answer.getheader("Tallyhall-Epoch")


fleet = Fleet()
fleet.found(OLD)
limits(size=1000)
at_once(fleet.stop, OLD, 3)
for old, moved in zip(OLD, MOVED, strict=True):
    shutil.copytree(fleet.data(old), fleet.data(moved))
    adoption = tallyhall("adopt", "move", "--data", fleet.data(moved))
    require(adoption.returncode == 0, f"the adoption failed: {adoption.stderr}")
    fleet.start(moved, name=f"node{old}", seeds=MOVED)
fleet.wait_ready(*MOVED)
first = charge_all("job", 3, amount=600)
require(len(first) == 24, "the moved cluster does not decide")
_, epoch = charge_with(None, WORKSPACES[0], 3)
require(epoch, "the moved cluster gives no epoch")
for moved in MOVED:
    fleet.isolate(moved)
for old in OLD:
    fleet.start(old)
fleet.wait_ready(*OLD)
told = {charge_with(epoch, workspace, 0)[0] for workspace in WORKSPACES}
anew = sum(first[key] != at for key, at in charge_all("job", 0, amount=600).items())
verdict(
    f"with the epoch: {told}; decided anew without it: {anew} of 24", told != {"busy"} or anew != 24
)
