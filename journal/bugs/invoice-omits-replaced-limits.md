# An invoice read over HTTP left out replaced and deleted limits

**Found by** a model that reviewed the manual for caveats that excuse a default.

**Cause.** A read of the periods that ended in a window had the same default as a read of the present: live limits only. `export` always
added `include_deleted`, and the manual told other callers to.

**Fix.** A window includes them unless the caller says `include_deleted=false`.

**Not taken.** The same default for `at`. The clients send no flag when theirs is false, and callers that look a row up by name would get the deleted one.

**Test.** `LimitContractTest.anInvoiceHasReplacedAndDeletedLimits`. The history check demands those rows in every window.
