# A late change undid a later change of something else

**Found by** a model that tested the core on real processes, by holding up a change that had its ticket.

**How it showed.** A late PUT of one plan took the default from a newer plan. A late override landed on a limit that had been deleted and put again, so 5,000 was allowed on a size of 100. A late PUT of a limit also undid a plan's apply.

**Cause.** A ticket was compared only with those for the same plan, or the same subject's override.

**Fix.** `TicketOrder` now says in one place which changes can undo each other. All PUTs that set the default share an order, and an apply overtakes the tickets of each workspace that it changes. An override is `busy` if a limit for each subject has begun or ended since its ticket was given.

**Rejected.** Comparing an override's ticket with its limit's works only while one node leads both home and the subject's range. So the subject's range goes by the limits that it sees.

**Tests.** The cases in `LateChangeTest` about a plan, an override and an apply.
