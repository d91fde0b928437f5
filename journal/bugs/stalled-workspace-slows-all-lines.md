# One stalled workspace slowed every line of a log

**Found by** a model that tested release 0.8.0 on real processes.

**How it showed.** With one line in a thousand from a stalled workspace, 96,000 others took 23 s and not 1 s.

**Cause.** Each step waited for eight batches, and each batch for its slowest line.

**Fix.** For 5 s after a workspace's last refusal, its lines are left out of the batches that are awaited, and go round by themselves.

**Cost.** The first refusal still delays one step. Each batch that had such a line stays as a small file until the stall ends.

**Tests.** `LogFollowerTest.noBatchWaitsForAWorkspaceThatHasJustBeenRefused`, and `stalled-workspace-slows-all-lines.py`.
