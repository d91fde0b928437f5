# The Python client of 0.6.0 cannot turn an option off

**Found by** a model that read the code.

**How it shows.** `put_limit(..., rollover=0)` answers `ok`, and the rollover stays.

**Cause.** That client leaves such a value out, and a node now [keeps what is left out](put-turns-off-omitted-fields.md).

**Why it is open.** The client sends the same request for `rollover=0` as for a plain resize, so whatever a node applies is wrong for one of them. A refusal would be right for both, but the client names no version. The node would have to refuse the plain resizes of other HTTP callers too.

**Test.** `old-python-client-cannot-turn-option-off.py` is expected to fail.
