"""The charges that a cluster still has never add up to more than the limit (P5).

A limit of 1,000 is spent in a workspace that is split in two. A vouch for an old disk takes its home
range back to before that, while its slice keeps everything. Then more charges come.
With CONTROL=1 the node that is vouched for keeps its current disk.
"""

from fleet import CONTROL, say
from harness import at_once, batch, charge, put, require, usage, verdict
from runbook_kit import RewoundRange


def spend(prefix):
    keys = [f"{prefix}-{i}" for i in range(130)]
    answers = at_once(lambda key: charge("w", key, 10, node=3, seconds=20), keys, 4)
    return [key for key, answer in zip(keys, answers, strict=True) if answer["status"] == "allowed"]


def kept(keys):
    return 10 * sum(answer["status"] == "found" for answer in batch("lookup", "w", keys, node=3))


cluster = RewoundRange(True, lambda: put("w", 1000))
cluster.hide()
cluster.copy_disk()
first = spend("first")
require(len(first) == 100, f"{len(first)} charges were allowed")
say("vouches:", cluster.vouch(not CONTROL))
survived = kept(first)
require(CONTROL or 0 < survived < 1000, f"{survived} of 1000 survived")
second = spend("second")
row = usage("w", node=3)
total = kept(first + second)
verdict(
    f"{survived} survived the vouch and {10 * len(second)} more were allowed, so the cluster has keys "
    f"of {total} on a limit of 1000; it reads used {row['used']} of {row['limit']}",
    total > 1000,
)
