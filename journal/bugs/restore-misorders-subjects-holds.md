# A restore put a subject's hold on the wrong side of other work

**Found by** models that tested 0.8.0 on real processes, and the simulation's seed 1799600816.

**How it showed.** A subject's 360 of overage came back as usage, with its limit raised from 400 to 760. Another got a `threshold` for a state that never was. In the seed, a hold that raced a lower override became overage, in a period that was named.

**Cause.** The doubtful part of a commit was counted before the next change of any limit, so it took the room of later work that was known to have fitted. Nothing judged whether subjects' alerts depend on the order. An override was always made at its line's time.

**Fix.** That part now waits for all such work, up to a cut of its own counter. A period is named if its work may reach a threshold and a hold may have been open at a refund or a change of size. An override goes after the admitted work that it raced, as a workspace's cut does.

**Cost.** Some periods with subjects' alerts are named that were not.

**Tests.** The last three of `RestoreSubjectsTest`, `restore-turns-subjects-overage-into-usage.py` and `restore-invents-a-subjects-threshold.py`.
