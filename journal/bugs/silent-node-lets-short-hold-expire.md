# One unanswered extension lets a short hold expire

**Found by** a model that tested [an earlier fix](failed-extension-lets-live-hold-expire.md). No release had it.

**How it showed.** Python and TypeScript scopes with a time to live of 2 s lost their first extension on the way. In 10 of 12 the hold expired, another caller took the room, and a hard limit of 100 got 100 of overage.

**Cause.** An extension is given a third of the time to live. The next look came just before it gave up, found it under way, and did nothing. The look after that came at the expiry.

**Fix.** Such a look notes that an extension is owed, and the call is then repeated as soon as it ends undecided. Repeating every undecided call at once would spin against a node that refuses quickly. Java does not cut its extensions short, so it has no such gap. By its code, it repeats an unanswered attempt after 2 s whatever the time to live, as in 0.6.0.

**Cost.** At most one more call for each look during an outage.

**Test.** `test_extensions.py` and `extensions.test.js`.
