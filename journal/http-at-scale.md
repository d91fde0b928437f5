# HTTP batches on 24 servers

## The problem

When the callers of `brief-slice.json` sent HTTP batches, as the Python and TypeScript clients do, the rig left 28,776 to 72,656 calls undecided.
