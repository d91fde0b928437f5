# The console's review of a change said too little, or the wrong thing

**Found by** a model that tried the console of 0.8.0 in Chromium, as support staff would.

| How it showed | Fix |
|---|---|
| A change of plan ended users' overrides, and the review did not say so. | It says so for each limit that is lost or starts anew. |
| For a customer who returned to an earlier plan, it said that usage does not carry over. | If that name has had another limit in this period, it says that the limit may go on from there. |
| A change of plan overwrote a colleague's resize from after the review. | The limits are read again just before the PUT, and any difference refuses it. |
| A scheduled suspension was hidden, and then cancelled. | The page and the review name every field of a waiting change. |
| It misled about itemising where the workspace has its own setting. | A read shows only the setting in force, so the review says no more than follows from that. |
| A hold on a user's own limit read "none in this period". | The cell names those limits. |
| A take-back blamed open holds for credit that had just expired. | It names the expiry, by the browser's clock. This has no test. |
| A change from soft to hard gave a size that nothing explained. | The review says that what was used comes off it. This has no test. |
| A past minute or hour could not be opened. | The field has a time. |
| A dialog that was closed during a slow Confirm never showed its outcome. | It opens again. |

**Cost.** Two more reads for a change of plan.

**Left.** The rest was [fixed later](console-overwrites-a-racing-resize.md), except that credit on a removed limit is not listed.

**Tests.** `testing/console/plan-review.test.js`.
