# Two gaps in the fixes of nginx and of expiring holds

**Found by** a model that tested those fixes on real processes. Each showed twice, and passed without its trigger. All are open, and no fix has been tried. The causes come from reading the code.

| Case in `testing/known-issues/cases` | How it showed | Likely cause |
|---|---|---|
| `nginx-withdrawal-waits-for-one-frozen-node` | 45 s after two of three nodes woke, 13 of 40 users still waited. | The withdrawal stays with the one node that it called. |
| `paced-expiries-shut-their-workspace-out` | A charge that fitted waited 12 s, where it had not waited before. | `HoldSweeper` paces cheap ends too. We kept the pacing, since the bug before it stalled other tenants for 34 s. |
