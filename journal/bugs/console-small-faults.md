# Small faults of the console

**Found by** a model, the tester "console", in Chromium on five nodes. The tests are in `console.test.js`.

| How it showed | Cause | Fix |
|---|---|---|
| A charged key was "not known" while its workspace's home was down | The failed look-up of grants failed the whole | The key's record is shown, with a note. With no record the outcome is still not known, since it may be a grant |
| "This node is not answering" for a 32-way workspace over a slow link | Allotments take a call a range, and a refresh has 3 s | The lists are read beside the refreshes, and say when. Allowing 3 s a call would have left old usage looking current |
| Under a workspace's filter, its split was not among the changes | The part that keeps the id may lie outside the workspace | A split is new ranges inside an old one's bounds |
| `"trail "` showed a charge of the workspace `trail` | The second guess trimmed a workspace that exists | Only an unknown one is trimmed |
| A key of 256 bytes "may have been charged" | Any refusal was a failed look-up | `invalid` says that no such key can exist |
| An earlier hold was blamed for a limit that was put after it | Holds did not name their limits | [They do](retry-after-counts-old-plans-holds.md) |
| An allotment's "Used" was 1,900 where the usage was 4,900 | Overage that later finds room stays overage on its range, and only home knows | A range's figure includes its overage, so the ranges add up to `used + overage` |
| A meter named `constructor` showed NaN (a later tester) | A missing amount was looked up on an object, which has that property | Only its own entries count |
| A dead node had 0 replicas | It reports none | It shows "?" |
| A hold of 9,999 on 10,000 read 100% | Rounding | At most 99.9% |
| "The first range is home" under a filter | | The range is named |
| Amounts broke in mid-number; a name of one space could not be clicked | Every cell broke anywhere, and collapsed spaces | Only the first column breaks, links keep spaces, and wide tables scroll |

**Cost.** The test of a workspace's page now waits for the lists' heading before it counts their rows.
