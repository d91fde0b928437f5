# One workspace's work in one log entry

## The problem

A replica applies an entry on its decision thread, and all its other workspaces wait. A model that grew one workspace on real nodes of 0.7.0 found these waits:

| The workspace had | The event | A neighbour waited | Now |
|---|---|--:|--:|
| 1,000 new anchors | Its month ended | 11.9 s | 0.5 s |
| 4,000 grants with a hold each | All were committed | 1.8 s | 0.3 s |
| 4,000 spent top-ups | It was deleted | 1.5 s | 0.01 s |

Each figure is from one run, and the new ones are from a machine that was far overloaded.

## Counting

Allocated bytes miss loops that allocate nothing, and vary with the compiler. `Steps` loads copies of the classes that count each call and jump, so the product has no counter. A step took about 5 ns here. It misses loops inside the JDK, such as `indexOf`.
Running each kind of workspace at two sizes found two more cases, which nobody had reported:

- With 60 limits by the minute that roll over and have alerts, an idle hour took 3,500 million steps in one entry, for a leader and a follower together. Each of 2,400 opened periods reviewed all alerts, and a review was quadratic. It now takes 41 million, beside 1,000 deleted limits.
- After 800 new anchors, each call of a subject walked the chain of all its former counters.

## What changed

**The same result in less work,** for every format.

- `Settlement` gave every earlier debt another turn after each period. It now does so only after room has come free.
- Publishing looked each period up four times. Ending all credit closed a span for each grant. Folding removed sources one by one.
- A period that is not current walks only the sources that it can reach.
- The grants that one hold frees share a `PaymentQueue`. Each had visited all later spans.
- Looking ahead for `Retry-After` ended every hold on a copy of the wallet. Beyond 100,000 visits it now names the next event instead.

**From format 8,** since these change what an entry does.

- All replaced periods that end before the next event of a source end in one step. That moves no amount, but it begins fewer versions of the limit set.
- `Allowance` counts what each workspace has visited in the entry. Beyond 100,000, its calls on a wallet come out as they do when they must wait for an event, and are logged again. Changes have an allowance of their own, or a flood of overage would keep out the top-up that ends it.

## Options

- **Weighing steps on the leader** needs no new format. But an entry's steps keep their order, so the neighbours in that range would still wait behind all the heavy ones. Claims also arrive in batches that the leader does not divide.
- **Refusing a workspace's 101st running period** would break a job that works today, and would not help the workspaces that have more already.
- **Only the allowance,** without ending replaced periods together, would by estimate take 800 entries and 16 s for 8,192 of them.
- **Letting a lifetime limit forget its oldest spent credits** was built, and taken out again. A resend of such a grant would be granted twice, and a raise would give back less. So that wallet still grows with each top-up, until its share of the heap refuses the next.
- **Refusing a wallet's 20,000th grant.** Plain grants stay known for 40 periods, so 500 a day would meet that bound.
- **An allowance of 200,000** gave entries of up to 35 million steps for two replicas. Halving it let fewer expiries into an entry than a sweep had submitted, and 30,000 of them took 58 s. So the sweeper now goes on from one to the next with no new sweep. They then took 32 s, and 78 s on 0.7.0, on a machine whose load varied.

## Checks

- The old wallet and the new one wrote the same bytes after every step of 27,000 random histories of 120 steps.
- 217,027 entries that 0.7.0 had applied in its range tests, and in random histories with extreme amounts, gave the same images on the new code.
- With an allowance of three calls, 515 tests of races, order and the reference passed. The two that failed count entries.

## What remains

Since 0.9.0 a call [no longer visits every grant](indexed-wallet.md).

- One call's work is bounded only by the workspace's share of the heap. A new anchor beside 800 replaced limits takes 4 million steps.
- The simulation's workspaces are too small to spend an allowance, so some seeds [shrink it](checks-of-0.8-ledger.md).
