# A refusal after a try in doubt

## The problem

A node forwarded a charge to a leader that had been frozen, heard nothing, and tried the new leader. That one said `no_limit`,
and the caller was told that nothing had changed. A limit was then put, the old leader woke and passed the first try on, and it was
charged: 120 of 120 keys in an outside check. A commit's `not_found` before a late reserve, and a grant's before a PUT, are the same.

## Options

| Option | Verdict |
|---|---|
| Record every refusal under its key | A misspelt meter would burn the key, and calls on workspaces that do not exist would cost storage |
| The node resends finish-only, to end the doubt | It would void a key that the caller may be resending through another node. Only the caller may give up |
| Pass on the refusals that happen to last (`mismatch`, a PUT's recorded `conflict`) | True today, but it ties three clients to which refusals the ledger records |
| Answer `unknown` for all of them, and name the refusal in the message | Chosen. It costs one more call, and only after a fault |

A key's `conflict` is passed on: it is a final answer from the key's record, like `denied`. Reads are exempt.

`Resender` now counts the tries that have not answered. A slow try that answers late therefore ends its own doubt, and a mistyped
meter on a slow node still gets `no_limit`. Before, that late refusal ended the call while its replacement was in flight.

## Judging it

The simulation's judge knew a key's attempts, but not which call had made each. It now does, and `CallCheck` fails any "nothing
changed" whose call has an attempt that may have acted. That needs no late limit, and 6 of 200 seeds catch the planted bug.
