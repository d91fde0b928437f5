# Memory outside the heap grew in a steady store

**Found by** a model, a tester of an earlier release. It was a known issue.

**How it showed.** In `keybench soak`, memory outside the heap grew by 21 to 59 MB in six steady days, beside an index of 34 MB.

**Cause.** Filters of up to 16 KiB were left to the collector, which sees only their small handles. Those that had grown old waited for a major collection.
Native memory tracking showed up to 3,635 such blocks, of 32 MB, all in no count of the store's.

**Fix.** A node frees every filter with its file. The simulation still leaves tiny ones to the collector, since its crashed nodes free nothing.
With that turned off, the storage tests and 150 seeds passed, so none of them frees a filter twice or uses one afterwards.

**Wrong guess.** That the C library kept what had been freed: see [full nodes](../full-nodes.md#giving-memory-back). Most had not been freed at all.

| From the second day to the eighth | Resident outside the heap | Tracked as "Other" |
|---|---|---|
| Before, one run | 116 to 130 MB | 17 to 32 MB |
| After, two runs | 86 to 95 MB, with no gain | 1 MB, in the run that tracked it |

**Cost.** Deleting a tiny file now stops each thread for a moment, as deleting any other did. That was not measured.

**Test.** `BloomFilterTest`, `HugePagesTest.aNodeLeavesNothingToTheCollector`.
