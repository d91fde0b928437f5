# A damaged file of follow-ups, or a failed deletion, stayed counted

**Found by** a model that read the code.

**How it showed.** `tallyhall_gateway_stored_bytes` never came back to 0, which an operator waits for before removing a node.

**Cause.** A deletion was tried once, and a damaged file was never deleted.

**Fix.** A failed deletion is tried at each flush, and holds up no write. A damaged or missing file is logged and dropped.

**Left as they are.** The same reading found two more ways in which a record is logged and given up. Its token may be revoked while it waits, and the cluster does not keep when that happened. Its node may be away for longer than keys are remembered, and its file then looks like an old copy whose records were billed. The manual states both.

**Cost.** None.

**Tests.** `GateTest.aDamagedFileBillsNothing` and `aFileThatCannotBeDeletedIsTriedAgain`.
