# The invoice recipe's test failed now and then

**Found by** CI.

**How it showed.** The export in `docs/invoices.md` printed an empty row before the one that the page shows.

**Cause.** A minute ended between the command that made the limit and the one that recorded the work. The export was right, and the page was true only for about 59 starts in 60.

**Fix.** The recipe leaves out minutes with no usage. A lost, doubled or misplaced amount still changes its output.

**Test.** `testing/manual/test_recipes.py`.
