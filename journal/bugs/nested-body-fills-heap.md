# Nested arrays under 1 MiB filled the heap

**Found by** a model, the tester "guards". Bodies of empty arrays, sent with a token that may only read, ended all three nodes at 128 MB.

**Cause.** The whole tree was built before any check, at some 60 times the body's size, on each I/O thread at once. Only the bytes were counted.

**Fix.** A body has at most 160,000 JSON tokens. The largest legal batch has 150,000, so no tree is much larger than a legal one,
and each I/O thread holds one at a time.

**Tests.** `JsonFieldsTest.aBodyHasAtMostThePartsOfTheLargestBatch`.
