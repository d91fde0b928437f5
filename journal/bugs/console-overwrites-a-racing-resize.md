# The console's change of plan overwrote a resize that raced it, and its lists stopped at 100

**Found by** a model, as what [an earlier fix](console-reviews-wrongly.md) left.

**How it showed.** A limit that was resized between the console's last read and its PUT got the plan's size, although the manual promises a refusal.

**Cause.** A workspace's version does not rise with its limits', so the request could not name what had been reviewed.

**Fix.** A workspace's PUT takes `if_limits`, the versions of all its limits, which is checked in the log. Raising the workspace's version with each limit's would have broken callers' `if_version` and every restore's logs. Reading the limits again afterwards could only have told of the loss.
The field goes before the request's action, where 0.8.0 refuses it. In the place of `if_version` it could have been read as other terms. It is no part of a key's hash, so the console can send the same change without it during an upgrade.

**Cost.** One field, from format 9. Until then the race stays.

| Also | Fix |
|---|---|
| The lists of grants, holds, ranges, nodes and allotments stopped at 100 rows | They have pages |
| The tallest bar was rounded past 2^53 | It is summed exactly |
| A long remark put a row's buttons 660 pixels beyond a screen of 800 | Remarks wrap, and a table scrolls beneath its buttons |
| A ranking forgot its meter on a reload | The meter is in the address |

**Left.** Credit on a removed limit is not listed, since no call of the API reads it.

**Tests.** `PlansTest`, and `plan-review.test.js` and `long-lists.test.js` in Chromium.
