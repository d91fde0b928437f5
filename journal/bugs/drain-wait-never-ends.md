# `drain --wait` never ended

**Found by** a model that tested the operator's tools. A draining node lost its disk and began again under its name. The command went on printing that the node was up.

**Cause.** A node on an empty folder is a new member, which is not draining. The wait ended only at the state `drained`, so `--undo` or a dead node kept it going too.

**Fix.** It fails, and says what to do, once the node has been down or not draining for `--timeout`. It does not drain again by itself, since that would overrule another operator's `--undo`.

**Cost.** After a restart that outlasts `--timeout`, the command must be run again.

**Test.** `DrainCommandTest`.
