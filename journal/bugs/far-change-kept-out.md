# A far caller's change of a limit starved behind a near one's

**Found by** a model, a tester of [the tickets](held-up-change-undoes-later.md).

**How it showed.** At a round trip of 400 ms, 18 attempts in 15 s were all `busy` while a near caller kept changing that limit.

**Cause.** A ticket comes back a round trip old, and any later one that is used meanwhile overtakes it.

**Fix.** `FairTickets` knows each ticket's age. If a ticket is overtaken that was taken after the last such refusal, its caller is still there. Tickets of under half that age
are then refused until an older one is used, or three round trips and a pause have passed. The order of tickets is checked as before, so a turn lets no late change in.

**Not taken.** Keeping the turn for a key: plain HTTP has none. Holding near changes until they are as old: they would outlast their callers and end `unknown`.
A turn after one refusal: each late copy from a paused node would then stop that limit's changes.

**Cost.** A far change takes three attempts. If its caller gives up just then, that limit's changes are `busy` for up to 13 s, and for 2.2 s at 400 ms. Up to 4,000 tickets and 1,024 limits are noted on a node.
The directory's changes have no turns, since nobody changes one token several times a second.

**Measured.** At 400 ms, beside changes every 10 ms from 210 to 300 ms away, it made 0 of 37 tries; from 190 ms, 12. `aFarCallerGetsATurnBesideOnesThatAreOverHalfAsFar` shows it.

**Tests.** In `LateChangeTest`: `aFarCallerGetsATurnBesideANearOneThatKeepsChanging`, `aTurnThatIsNotTakenEndsAndLetsNoOvertakenChangeIn` and `changesThatWereHeldUpTogetherKeepNoTurn`.

**Callers that are nearly as far.** A model later fixed this case. A success of a slightly younger ticket used to erase the far caller's loss. Now the leader notes that age, and if the far caller loses again, its turn refuses all tickets below the middle of the two. The test passes with rivals at 210, 250 and 390 ms.

**Callers at several distances.** One turn was kept for a limit, and farther callers took it. Beside a near caller and two at 400 and 1,000 ms, one at 150 ms made no change in 30 s.
We had thought that a fix needs the caller's name in the protocol, but a ticket's age is name enough. A limit now has one loss for each distance, and a turn refuses only nearer callers who began to lose later. `eachOfSeveralFarCallersGetsATurnBesideANearOne` passes.
