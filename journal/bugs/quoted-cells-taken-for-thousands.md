# Quoted cells were refused as a number split at its comma

**Found by** a model, as a lead.

**How it showed.** An amount `"6"` beside the key `"007"` made the whole file unreadable: "6,007 was split at its comma".

**Cause.** The check saw the cells after their quotes were gone.

**Fix.** It passes a pair that has a quotation mark at its comma.

**Test.** `WorkFileTest.quotedCellsWereNotSplitAtAComma`.
