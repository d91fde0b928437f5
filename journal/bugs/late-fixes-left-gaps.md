# A gap in the fix of expiring holds

**Found by** a model that tested that fix on real processes. It showed twice, and passed without its trigger. It is open, and no fix has been tried. The cause comes from reading the code.

| Case in `testing/known-issues/cases` | How it showed | Likely cause |
|---|---|---|
| `paced-expiries-shut-their-workspace-out` | A charge that fitted waited 12 s, where it had not waited before. | `HoldSweeper` paces cheap ends too. We kept the pacing, since the bug before it stalled other tenants for 34 s. |
