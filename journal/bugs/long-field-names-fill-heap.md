# Long field names in refused bodies filled the heap

**Found by** a model, the tester "guards", and separately "outside". About 60 bodies, each with 20 unknown names of 49,000 characters, ended a node with a heap of 256 MB.

**Cause.** Jackson keeps up to 6,000 field names between bodies, and its default bound on a name is 50,000 bytes.

**Fix.** A name has at most 256 bytes, so the table stays at a few MB. Turning the table off was the other way, but Jackson then parses characters
and not bytes, which is slower and loses the byte offset in errors. A longer name makes the whole body `invalid`, also in a batch.

**Tests.** `JsonFieldsTest.aLongNameIsRefusedBeforeItIsKept`.
