# Three things that a restore cannot know

**Found by** testers and the differential tests.

**How it showed.** A restore can leave out a default plan, lose a late stream's line item, or give new ids to alerts of 0.6.0.

**Cause.** In each, two different histories leave the same backup and the same logs.

- A denied first call has no line. No answer of 0.6.0 shows that it brought the default plan. From format 7 every answer does, but there may be none if a pending plan followed.
- A report that came after its hold expired has the same line as a report on a hold of that instant. If the workspace stopped itemising in between, only the first has a row.
- An id of 0.6.0 comes from the millisecond of its limit's first PUT, which no answer gives.

**What ended it.** All three are [now named](../exact-or-named.md). We had [held back](old-backup-refused-over-new-customer.md) from naming the first two, because that names many customers whose bills are right. One more line settles each: a `release` for the denied call, and a report of zeros, which the clients' scopes write.

**Tests.** `FormatsTest`, and the case `restore-loses-late-streams-row.py`.
