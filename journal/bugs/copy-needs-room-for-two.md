# A replica needed room for two copies to catch up or be mended

**Found by** models that tested 0.8.0 on real processes, in four ways.

| Script in `testing/fixed-faults/` | How it showed |
|---|---|
| `node-with-many-ranges-never-catches-up` | The first copies stayed beside the records that they repeated, until a node that was 67% full had no room for the last. |
| `half-full-node-is-sent-all-as-missed` | Its peers had merged their files, so what a node had missed was everything. |
| `damaged-file-is-never-mended` | For one small file a node asked for its whole window, which did not fit. |
| `empty-node-is-offered-only-a-double-copy` | The sender had every record twice, and sent both. |

**Cause.** A node wrote every file that it was sent, unless it had that very file. Replicas cut the files of an open window at different keys, so they seldom have one alike.

**Fix.** The node [writes only the records that it lacks](../copies-that-fit.md). A refused mend is now logged, and pauses as a refused snapshot does.
A damaged replica's refusal used to be forgotten at its next entry, which undid that pause.

**Cost.** See the design.

**Tests.** `TightCopyTest`, `FullNodeTest`, and those scripts.
