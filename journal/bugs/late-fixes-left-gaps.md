# Four gaps in the fixes of conversions, of nginx and of expiring holds

**Found by** a model that tested those fixes on real processes. Each showed twice, and passed without its trigger. All are open, and no fix has been tried. The causes come from reading the code.

| Case in `testing/known-issues/cases` | How it showed | Likely cause |
|---|---|---|
| `hold-of-ended-period-across-upgrade` | As on 0.6.0, 400 units were stranded, or 600 were spent twice. | `WalletOpener` shares no size with a period that has ended. |
| `hold-across-returning-anchor-and-upgrade` | The same followed the anchors A, B, C and B. | `Takeovers` loses the chain where a limit comes back. |
| `nginx-withdrawal-waits-for-one-frozen-node` | 45 s after two of three nodes woke, 13 of 40 users still waited. | The withdrawal stays with the one node that it called. |
| `paced-expiries-shut-their-workspace-out` | A charge that fitted waited 12 s, where it had not waited before. | `HoldSweeper` paces cheap ends too. We kept the pacing, since the bug before it stalled other tenants for 34 s. |
