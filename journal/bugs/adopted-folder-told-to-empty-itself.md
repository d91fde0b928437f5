# The newest folder was advised to empty itself

**Found by** a model that read the fix for [a folder from before an adoption](folder-from-before-an-adoption.md).

**How it showed.** An adopted folder moved again, and heard only a node that ran on a folder from before the adoption. It said that it was the older one, and advised emptying it if it was an old copy. An operator who believed that could have deleted the newest data.

**Cause.** Any known member in another cluster was taken for an adopted one. Nothing said which of the two clusters came later.

**Fix.** An answer to a roll call lists the adoptions that led to its cluster. A folder is called older only if that list continues its own. The verdict ends if that peer later answers from the folder's own cluster.

**Not taken.** Comparing epochs would still blame the real folder beside a trial that had been adopted more often under other names.

**Cost.** A peer of 0.6.0 sends no list, so beside it a passed-over folder gets the general advice, as it did in that release.

**Test.** `AdoptionTest.anAdoptedFolderThatMovesAgainIsNotCalledTheOlderOne`. It was not run on real processes.
