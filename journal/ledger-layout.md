# Dividing the ledger, and naming its parts

## The problem

A model's review of 0.7.0 found that 60 of the 80 classes in the ledger's root package formed one cycle, of 9,329 lines. Rules and parts both took the whole `Ledger`, so no class could be read without the rest.
The restore's 10,000 lines lay inside the ledger, and the rules of old formats lay among today's. Architecture tests looked only at packages, and so saw none of that.

Names hid roles too. `Wallet`, `Purse`, `Books` and `Tab` were four near synonyms for four things. One outcome, `UNSETTLED`, was returned in ten places, and its comment gave only one of the reasons.
Four classes assigned a wallet's state, and `false` meant that a change had to be logged again.

## The layout

The root package became `command`, `state`, `rules` and `earlier`, and the restore became the module `core/restore`. `ArchitectureTest` has their order.

| Option | Verdict |
|---|---|
| A `Ledger` that extends its state | It was not chosen, since whoever is handed the state then has the object that applies commands. |
| **A `Ledger` that holds a `LedgerState` and its `CommandRules`** | It was chosen. A leader can be handed the state alone. |
| A converter that runs 0.7.0 on old folders, so that old rules can be deleted | It would have saved under 3% of the lines, and made every build depend on a frozen release. |

## The names

| Before | Now | What it is |
|---|---|---|
| `Purse` | `WalletSchedule` | A wallet's phase, and how far it has come in time |
| `Books` | `WalletState` | A wallet's sources and periods |
| `Tab` | `PeriodSpending` | What one period has spent |
| `HoldTurns` | `ExpiryOrder` | The order of holds' ends and due events |
| `Handover`, in the ledger | `CreditCarryover` | Credit of format 6 that moves to the next period |
| `UNSETTLED` | The seven constants of `Outcome.Wait` | Why a call cannot be judged yet |
| `NO_LIMIT` | Also `NEEDS_A_HOLD` and `NEEDS_A_PARTY` | How the limits have changed under a call |
| `false` | The constants of `Readiness` | What a change of a wallet awaits |

A handover now moves only leadership. A turn, in a type's name, is a pass of the decision thread's loop. Queues that are fair still "take turns", since that is the plain word for it.

The reasons to wait are an enum of their own, and not more constants of `Outcome.Plain`. The leader treats them all alike, so a new reason needs no change there. They are constants, so the hot path allocates nothing for them.
A wallet's `RESTING`, `COUNTING` and `OPEN` are its *phases*, since its *state* is now a class. `WalletSchedule` alone assigns them, lists the transitions, and throws on any other.

`KeyRules.admit` has the whole decision on a charge, where a second method used to return null for "it fits". `ChargeRows` stayed a class apart, because it is a [measured](peak.md) cache and decides nothing that `admit` would not.

## What a rule is handed

Most rules still take the whole `LedgerState`. Nearly all need its time, its format and two or more parts, so longer lists of parameters would not have been plainer.
`Histories` and `ReadableRecords` needed only a few things, and now get those.

The packages made the state's mutators public. A read-only interface for the leader would have repeated the readers of every part, so `LedgerAccessTest` says who may call the mutators instead.

## How we knew that nothing changed

The simulation is deterministic, so a seed gives the same bytes unless behaviour changes. For these comparisons it was given three more digests: of every disk write, of every record, and of a range's image at every fourth step.

| Change | Seeds | Result |
|---|--:|---|
| The packages and the module | 48 | Frames, disk writes and records were equal. The images of 24 of the seeds were compared too, and were equal. |
| The names, the reasons to wait and the phases | 12 | All four were equal. |
| What the rules are handed | 4 | All four were equal. |
