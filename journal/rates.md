# Rates and concurrency

## The problem

A limit for each minute admits twice its size across a boundary, and nothing capped open streams. Users wanted "600 in any minute" and "20 at once", exact also in a split workspace.

## Concurrent limits

This is a lifetime budget whose holds always settle at zero. It is one method of `ConcurrentLimit`, and escrow needs no change.

## Sliding windows

| Option | Why not, or at what cost |
|---|---|
| A token bucket | It needs one number, but a full bucket discards refill. Its level then depends on the order of spending across ranges, and a late report causes a wrong denial. |
| Each range gets a share of the rate | Budget is stranded wherever demand is uneven. |
| One endless escrow budget, which holders report by slot and home refills | It spreads the load while the limit is far off. But every proof of denial would end with its slot, a denial would need a census of each due slot, and the totals pass 2^53. It was not built. |
| **The window lies at home, and the budget stays gathered** | Chosen. Every request from another range is a claim. A saturated limit would be gathered anyway. |

Only holds take from the budget, as for a concurrent limit. Work goes into a `Window` of 50 slots, and what fits is the free budget less the window's total at an instant.
So nothing is ever refilled, no command is new, and every proof about held budget stays true.

A claim is decided as of the holder's time, which may be well before home sees it. Judged by home's own time, a slow claim would be admitted less than a window after work that had left meanwhile.
So it must fit beside all the work that counted at its own time, and slots are kept for 5 s longer. The planted bug `window-judges-by-homes-time` leaves that out.
That sum can span more than a window, so it may not deny either: a claim that is later than 7% of the window is denied only by newer work, and otherwise claims again.

Seeds 1799537830 and 1799538267 of `80c6d829` showed what those 7% cost. A slot left at home, a read said that its room was back, and the next charge was denied by a holder whose time was 20 ms behind.
Denying only by home's time would have been simpler, but a lagging holder would then always find a slot that has just left, and its excess would claim again without end.
So the read gives way: in a split workspace each slot is shown to leave 7% of the window later, or 2 s if that is less, which is as far as two ranges' times can differ. `Retry-After` comes from the same rows.

Ten slots for a second would have admitted 10/11 of the rate, and left no slack for a claim's journey. With 50 the bound is 50/51.

## Several units

Hours follow the local clock, also when its offset changes. For periods of several hours that rule could give a repeated hour a whole period's budget, so those go by elapsed time.

## Checks

The audit treats work on a sliding limit as leaving between one and 1.1 windows after its request, and so judges every denial and read.
The simulation also sums admissions by their `decided_at`, to the millisecond.

In one run of `workloads/variants/saturated-rate.json`, three nodes admitted 14,110 of a possible 15,000 over 32 ranges, or 94%, and the audit found nothing. They shared three overloaded cores, with a median wait of 51 ms.

## Work that stayed too long

Three seeds read work in a window long after the audit took it to have left: 72025152, 72025757 and 72026620, all on the code of `2c47a459`.
The first guess was a commit that its holder had answered before home knew of it. But no commit was near. In each, a hold with a report had expired while its range was down, and its work entered the window when the range came back, up to 100 s later.

Widening the audit would have been one line, but it would have allowed final denials for work that had left by the documented rule. So a hold's work now enters at its expiry at the latest, and a claim that ends a hold on a sliding limit carries that time.
The first two seeds make the same read with the fix, and pass. The third no longer replays, since claims grew.

That mended one case, and not its kind. In seed 72031046 at `c84d66dd`, a record was answered from home's verdict, and its holder lost its leader before copying that. The subject's window counted it from the copy, 6 s later.
A subject's work now enters at the time of its claim, which is also when its room was judged. A claim that ends a hold carries the earlier of its own time and the expiry.
