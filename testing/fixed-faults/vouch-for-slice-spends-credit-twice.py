"""A resent record counts once, so it spends credit once (P1, BL3).

A workspace that is split in two has twelve limits of 100, each with a credit of 1,000, and records
700 on each. A vouch for an old disk takes its slice back to before that, while its home keeps
everything. The records are resent. With CONTROL=1 the node keeps its current disk.
"""

from fleet import CONTROL, say
from harness import batch, put, require, settle, usage, verdict
from runbook_kit import RewoundRange

METERS = [f"m{i}" for i in range(12)]


def set_up():
    for meter in METERS:
        put("w", 100, name=meter)
        credit = {"key": "paid", "amount": 1000, "expires_at": "never"}
        answer = settle("POST", f"/v1/workspaces/w/limits/{meter}/grants", credit)
        require(answer["status"] == "granted", f"no credit: {answer}")


def record_all():
    for meter in METERS:
        body = {"workspace": "w", "key": f"work-{meter}", "amounts": {meter: 700}}
        answer = settle("POST", "/v1/record", body, 3, 20)
        require(answer["status"] == "committed", f"a record got {answer}")


cluster = RewoundRange(False, set_up)
cluster.hide()
cluster.copy_disk()
record_all()
say("vouches:", cluster.vouch(not CONTROL))
found = batch("lookup", "w", [f"work-{meter}" for meter in METERS], node=3)
lost = sum(answer["status"] != "found" for answer in found)
require(CONTROL or lost, "the vouch lost nothing")
record_all()
rows = [usage("w", meter, node=3) for meter in METERS]
figures = [(row["used"], row["overage"], row["remaining"]) for row in rows]
wrong = [each for each in figures if each != (700, 0, 400)]
verdict(
    f"{lost} records were lost and resent; {len(wrong)} limits with 700 of work on 1100 read "
    f"(used, overage, remaining) of {sorted(set(wrong))}",
    wrong,
)
