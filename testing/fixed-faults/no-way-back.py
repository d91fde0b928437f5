"""A range that loses two more nodes during its repair waits, says so, and forgets no charge.

Node2 is silent for 30 s, so its replicas are being rebuilt on node3. Ranges first drop node2, and go
on as a pair until node3 has a vote. In that moment node1 and node3 are lost for good, and node2
returns with its disk. The survivors cannot tell whether the lost two had decided something. So each
charge must be kept, or out of reach in a range that `status` names.
With CONTROL=1 node3 survives, and `vouch --alone` must then lose nothing.
"""

import time

from fleet import (
    CONTROL,
    Fleet,
    audit,
    call,
    charge_all,
    follow_status,
    limits,
    ranges,
    say,
    status,
    waits,
)
from harness import first_range, require, verdict

fleet = Fleet()
fleet.found(range(3))
limits()
acknowledged = charge_all("before")
range_of = {workspace: first_range(workspace)["id"] for workspace, _ in acknowledged}
fleet.pause(2)
acknowledged |= charge_all("during")
time.sleep(20)
fleet.start(3, seeds=[0, 1])
fleet.wait_live(3)
call("POST", "/v1/testing/slow", {"delay_ms": 150}, 3)


def pairs():
    return [
        r["id"]
        for r in ranges()
        if sorted(r["replicas"]) == ["node0", "node1"] and r["learners"] == ["node3"]
    ]


deadline = time.time() + 60
while not (caught := pairs()):
    require(time.time() < deadline, "no range was seen as a pair")
fleet.kill(*([1] if CONTROL else [1, 3]))
fleet.resume(2)
say("ranges caught as a pair:", len(caught))
time.sleep(8)
say("status:", dict(waits()))
say("vouch:", follow_status(0, ["node1", "node3"], 15))
left = [wait for wait in status()["unavailable"] if wait["range"] in caught]
for wait in left[:1]:
    say(
        "vouch --alone all the same:",
        call(
            "POST",
            "/v1/admin/vouch",
            {"node": "node0", "range": wait["range"], "alone": True, "accept_loss": True},
        ),
    )
say("status:", dict(waits()))
named = set() if CONTROL else {wait["range"] for wait in status()["unavailable"]}
waiting = {key: at for key, at in acknowledged.items() if range_of[key[0]] in named}
others = {key: at for key, at in acknowledged.items() if key not in waiting}
of_waiting, of_others = audit(waiting, 0, 8), audit(others, 0, 8)
verdict(
    f"pairs with no way back: {len(left)} of {len(caught)}; "
    f"charges in ranges that wait: {dict(of_waiting)}; in the others: {dict(of_others)}",
    (CONTROL and left) or set(of_waiting) - {"kept", "out of reach"} or set(of_others) - {"kept"},
)
