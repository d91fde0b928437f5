/*
 * Claims on gathered budgets. The workspace has PLACES positions with one key each, and starts in
 * one range. A holder is named by its first position, and holder 0 is home. A key reserves one unit
 * of each of BUDGETS limits. Its hold is released or, with EXCESS, committed for two units. Transfers,
 * splits, gathering, scattering and, with CUT, a cut of the first limit by one run meanwhile.
 *
 * Checked: a key is charged once (P1) and its answers agree with its record (P3, P4); budget is
 * conserved (P5); an acknowledged cut leaves only what is taken; a census answer has all that was
 * acknowledged before the census began (P7); and only a full limit denies or counts overage (P8).
 *
 * Each step is one committed log entry, or an answer. Messages need no state: whatever was ever
 * committed may arrive at any time, which covers loss, repeats, reordering and deposed leaders.
 * Time, and so expiry and periods, is not modelled.
 */

#define HOME 0
#define ODD(n) ((n) % 2 == 1)
#define EACH for (b : 0 .. BUDGETS - 1)

mtype = { HELD, RELEASED, COMMITTED, DENIED, VOIDED, AGAIN };

typedef Allotment {
  byte free;
  byte round;     /* odd while gathered */
  byte funded; byte received; byte returned; byte credited
};
typedef Holder {
  byte end;       /* one past its last position, or 0 while it does not exist */
  Allotment share[BUDGETS];
  byte claimed; byte judged; byte copied;  /* only `judged` and `verdict` are home's */
  byte mustCopy;  /* its leader answers no census until so many are copied */
  byte claimKey[CLAIMS]; mtype wants[CLAIMS]; mtype verdict[CLAIMS]
};
Holder holder[PLACES];
mtype record[PLACES];
byte claims;

typedef Answer { byte awaited; byte end; byte round[BUDGETS]; byte returned[BUDGETS] };
Answer answer[PLACES];
bool counting, exact[BUDGETS];

/* The cut: what it still wants back, and whether the census under way began after it. */
byte cap[BUDGETS] = LIMIT;
byte owed;
bool cut, countingCut, cutAcknowledged;

/* The truth, what callers were told, and what they had been told when the census began. */
byte taken[BUDGETS];
bool charged[PLACES], ended[PLACES], toldBefore[PLACES];
mtype told[PLACES];

hidden byte b, i, k, at, sum, lacking, unknown, tiles;
hidden mtype result;

#define ME holder[me]
#define POOL(b) holder[HOME].share[b].free
#define ROUND(b) holder[HOME].share[b].round
#define LAST (BUDGETS - 1)
#define EXISTS (ME.end != 0)
#define DECISION(v) ((v) == RELEASED || (v) == COMMITTED -> HELD : (v))

inline tell(key, what) {
  assert(told[key] == 0 || told[key] == DECISION(what));
  told[key] = DECISION(what)
}

inline once(flag) { assert(!flag); flag = true }

inline check() {
  EACH {
    sum = taken[b];
    for (i : 0 .. PLACES - 1) {
      sum = sum + holder[i].share[b].free + holder[i].share[b].funded - holder[i].share[b].received;
      sum = sum + holder[i].share[b].returned - holder[i].share[b].credited
    }
    assert(sum == cap[b] && taken[b] <= cap[b]);
    assert(!exact[b] || POOL(b) == cap[b] - taken[b])
  }
  assert(!cutAcknowledged || cap[0] == (taken[0] == LIMIT -> LIMIT : LIMIT - 1));
  for (i : 0 .. PLACES - 1) {
    assert(told[i] == 0 || record[i] == 0 || told[i] == DECISION(record[i]))
  }
}

#define STEP(guard, action) :: d_step { (guard) -> action; payCut(); check(); skip }

inline payCut() {
  if
  :: owed > 0 && POOL(0) > 0 -> POOL(0)--; cap[0]--; owed--
  :: else
  fi
}

inline decide(key, what) { record[key] = what; tell(key, what) }

/* From this holder's own budget. */
inline take(flag) { once(flag); EACH { ME.share[b].free--; taken[b]++ } }
inline giveBack(key) { once(ended[key]); EACH { ME.share[b].free++; taken[b]-- } }

inline claim(key, what) {
  claims++; ME.claimKey[ME.claimed] = key; ME.wants[ME.claimed] = what; ME.claimed++
}

/* Home pays all of an admission's limits or none, and each limit of an excess separately. */
inline judge(key, what) {
  lacking = 0; unknown = 0; result = what;
  EACH {
    lacking = lacking + (POOL(b) == 0);
#ifndef BROKEN_ONE_EXACT_LIMIT_SPEAKS_FOR_ALL
    unknown = unknown + (POOL(b) == 0 && !exact[b])
#else
    unknown = unknown + (POOL(b) == 0 && !exact[0])
#endif
  }
  if
  :: what == RELEASED -> once(ended[key]); EACH { POOL(b)++; taken[b]-- }
  :: what == HELD && lacking == 0 -> once(charged[key]); EACH { POOL(b)--; taken[b]++ }
  :: what == HELD && lacking > unknown -> result = DENIED; assert(taken[0] == cap[0] || taken[LAST] == cap[LAST])
#ifndef BROKEN_EXCESS_SKIPS_EXACTNESS
  :: what == COMMITTED && unknown == 0 ->
#else
  :: what == COMMITTED ->
#endif
     once(ended[key]);
     EACH {
       if
       :: POOL(b) > 0 -> POOL(b)--; taken[b]++
       :: else -> assert(taken[b] == cap[b])
       fi
     }
  :: else ->
     result = AGAIN
#ifdef BROKEN_AGAIN_KEEPS_WHAT_WAS_PAID
     ; POOL(0) = (POOL(0) > 0 -> POOL(0) - 1 : 0)
#endif
  fi
}

inline judgeClaim(n) { k = ME.claimKey[n]; judge(k, ME.wants[n]); ME.verdict[n] = result }

inline judgeOwn(key, what) {
  judge(key, what);
  if
  :: result != AGAIN -> decide(key, result)
  :: else
  fi
}

inline copy() {
  k = ME.claimKey[ME.copied];
  if
  :: ME.verdict[ME.copied] != AGAIN ->
     assert(record[k] == (ME.wants[ME.copied] == HELD -> 0 : HELD));
     decide(k, ME.verdict[ME.copied])
  :: else
  fi;
  ME.claimKey[ME.copied] = 0; ME.wants[ME.copied] = 0; ME.verdict[ME.copied] = 0;
  ME.copied++
}

inline receive(x) {
  ME.share[x].free = ME.share[x].free + ME.share[x].funded - ME.share[x].received;
  ME.share[x].received = ME.share[x].funded
}

inline takeRound(x, newRound) {
#ifndef BROKEN_GATHER_IGNORES_TRANSIT
  receive(x);
#endif
  ME.share[x].round = newRound;
  if
  :: ODD(newRound) -> ME.share[x].returned = ME.share[x].returned + ME.share[x].free; ME.share[x].free = 0
  :: else
  fi
}

inline answerCensus() {
  answer[me].end = ME.end;
  EACH { answer[me].round[b] = ME.share[b].round; answer[me].returned[b] = ME.share[b].returned }
  for (i : me .. ME.end - 1) { assert(!toldBefore[i] || record[i] != 0) }
}

#ifndef BROKEN_CHILD_SHARES_GATHERED_POOL
#define MAY_SHARE(b) (ME.share[b].free > 0 && !ODD(ME.share[b].round))
#else
#define MAY_SHARE(b) (ME.share[b].free > 0)
#endif

inline split(child, sharing) {
  holder[child].end = ME.end; ME.end = child;
  EACH {
#ifndef BROKEN_CHILD_FORGETS_THE_ROUND
    holder[child].share[b].round = ME.share[b].round;
#endif
    holder[child].share[b].free = (sharing && MAY_SHARE(b));
    ME.share[b].free = ME.share[b].free - holder[child].share[b].free
  }
}

#define PENDING(n, p) (ME.copied <= n && n < ME.claimed && ME.claimKey[n % CLAIMS] == (p))
#define CLAIMED(p) (PENDING(0, p) || PENDING(1, p) || PENDING(2, p))
#define OWNS(p) (p < PLACES && me <= (p) && (p) < ME.end)
#define OPEN(p, state) (OWNS(p) && !CLAIMED(p) && record[p] == (state))
#define MAY_CLAIM (me != HOME && claims < CLAIMS)
#define HAS_FREE (ME.share[0].free > 0 && ME.share[LAST].free > 0)

#ifndef BROKEN_FINISH_IGNORES_CLAIM
#define MAY_CLOSE(p) OPEN(p, 0)
#else
#define MAY_CLOSE(p) (OWNS(p) && record[p] == 0)
#endif
#ifndef BROKEN_SWEEP_IGNORES_CLAIM
#define MAY_END(p) OPEN(p, HELD)
#else
#define MAY_END(p) (OWNS(p) && record[p] == HELD)
#endif
#if defined(BROKEN_SETTLES_ALONE)
#define ALONE true
#elif defined(BROKEN_SETTLES_ALONE_IF_ONE_LIMIT_IS_SCATTERED)
#define ALONE (me == HOME || !ODD(ME.share[0].round) || !ODD(ME.share[LAST].round))
#else
#define ALONE (me == HOME || (!ODD(ME.share[0].round) && !ODD(ME.share[LAST].round)))
#endif
#ifndef BROKEN_SPLIT_WITH_CLAIMS
#define DRAINED (ME.copied == ME.claimed)
#else
#define DRAINED true
#endif
#ifdef EXCESS
#define MAY_COMMIT(p) OPEN(p, HELD)
#else
#define MAY_COMMIT(p) false
#endif

#define AT_POSITION(p) \
  STEP(OPEN(p, 0) && HAS_FREE, take(charged[p]); decide(p, HELD)) \
  STEP(OPEN(p, 0) && !HAS_FREE && me == HOME, judgeOwn(p, HELD)) \
  STEP(OPEN(p, 0) && !HAS_FREE && MAY_CLAIM, claim(p, HELD)) \
  STEP(MAY_COMMIT(p) && HAS_FREE, take(ended[p]); decide(p, COMMITTED)) \
  STEP(MAY_COMMIT(p) && !HAS_FREE && me == HOME, judgeOwn(p, COMMITTED)) \
  STEP(MAY_COMMIT(p) && !HAS_FREE && MAY_CLAIM, claim(p, COMMITTED)) \
  STEP(MAY_CLOSE(p), decide(p, VOIDED)) \
  STEP(MAY_END(p) && ALONE, giveBack(p); decide(p, RELEASED)) \
  STEP(OPEN(p, HELD) && !ALONE && MAY_CLAIM, claim(p, RELEASED)) \
  STEP(OWNS(p) && p != me && DRAINED, split(p, false)) \
  STEP(OWNS(p) && p != me && DRAINED, split(p, true))

/* A leader answers from a verdict, and logs its copy ahead of any later census answer. */
#define WITH_VERDICT(n) \
  STEP(ME.copied <= n && n < ME.judged && ME.verdict[n] != AGAIN, \
       k = ME.claimKey[n]; tell(k, ME.verdict[n]); ME.mustCopy = (ME.mustCopy > n -> ME.mustCopy : n + 1))

#define ON_BUDGET(x) \
  STEP(x < BUDGETS && AWAY && !ODD(ROUND(x)) && POOL(x) > 0 && ME.share[x].funded < TRANSFERS, POOL(x)--; ME.share[x].funded++) \
  STEP(x < BUDGETS && AWAY && ME.share[x].received < ME.share[x].funded && !ODD(ME.share[x].round), receive(x)) \
  STEP(x < BUDGETS && AWAY && ME.share[x].round < ROUND(x), takeRound(x, ROUND(x))) \
  STEP(x < BUDGETS && AWAY && ME.share[x].round + 1 < ROUND(x), takeRound(x, ROUND(x) - 1))
#define AWAY (EXISTS && me != HOME)

proctype range(byte me) {
  end: do
  AT_POSITION(0) AT_POSITION(1) AT_POSITION(2)
  WITH_VERDICT(0) WITH_VERDICT(1) WITH_VERDICT(2)
  ON_BUDGET(0) ON_BUDGET(1)
  STEP(ME.judged < ME.claimed, judgeClaim(ME.judged); ME.judged++)
  STEP(ME.copied < ME.judged, copy())
  STEP(EXISTS && counting && answer[me].end == 0 && ME.copied >= answer[me].awaited, answerCensus())
  /* A new leader cannot know which verdicts its predecessors told, so it waits for all claims. */
#ifndef BROKEN_NEW_LEADER_ANSWERS_AT_ONCE
  STEP(ME.mustCopy < ME.claimed, ME.mustCopy = ME.claimed)
#else
  STEP(ME.mustCopy > 0, ME.mustCopy = 0)
#endif
#ifdef BROKEN_REPEAT_IS_JUDGED_AGAIN
  STEP(ME.copied < ME.judged, judgeClaim(ME.copied))
#endif
#ifdef BROKEN_HOLDER_DROPS_LATE_CLAIM
  STEP(ME.copied < ME.claimed, ME.copied++)
#endif
  od
}

inline beginCensus() {
  counting = true; countingCut = cut;
  for (i : 0 .. PLACES - 1) { answer[i].awaited = holder[i].mustCopy; toldBefore[i] = told[i] != 0 }
}

#ifndef BROKEN_CENSUS_OF_ANOTHER_ROUND
#define IN_ROUND (answer[i].round[b] == ROUND(b))
#else
#define IN_ROUND true
#endif
#ifndef BROKEN_CUT_SETTLES_WITHOUT_GATHERING
#define CUT_SETTLES (tiles && (owed == 0 || ODD(ROUND(0))))
#else
#define CUT_SETTLES tiles
#endif

/* Also gives a census up. A budget is exact once answers of its round tile the workspace. */
inline endCensus() {
  EACH {
    at = 0;
    for (i : 0 .. PLACES - 1) {
      at = (i == at && answer[i].end != 0 && IN_ROUND -> answer[i].end : at);
      if
      :: answer[i].returned[b] > holder[i].share[b].credited ->
         POOL(b) = POOL(b) + answer[i].returned[b] - holder[i].share[b].credited;
         holder[i].share[b].credited = answer[i].returned[b]
      :: else
      fi;
      answer[i].round[b] = 0; answer[i].returned[b] = 0
    }
    tiles = at == PLACES;
    exact[b] = exact[b] || (ODD(ROUND(b)) && tiles);
    payCut();
    if
    :: b == 0 && countingCut && CUT_SETTLES ->
       cutAcknowledged = true
#ifdef BROKEN_CUT_STOPS_AT_ITS_HOLDS
       ; owed = 0
#endif
    :: else
    fi
  }
  for (i : 0 .. PLACES - 1) { answer[i].awaited = 0; answer[i].end = 0; toldBefore[i] = false }
  counting = false; countingCut = false
}

#ifndef BROKEN_SCATTERS_UNDER_A_CUT
#define MAY_TURN(x) (x < BUDGETS && ROUND(x) < ROUNDS && !(x == 0 && owed > 0 && ODD(ROUND(0))))
#else
#define MAY_TURN(x) (x < BUDGETS && ROUND(x) < ROUNDS)
#endif
#ifndef BROKEN_DENIES_AFTER_SCATTERING
#define NEXT_ROUND(x) STEP(MAY_TURN(x), ROUND(x)++; exact[x] = false)
#else
#define NEXT_ROUND(x) STEP(MAY_TURN(x), ROUND(x)++)
#endif

proctype home() {
  end: do
  NEXT_ROUND(0) NEXT_ROUND(1)
#ifdef CUT
  STEP(!cut, cut = true; owed = 1)
#endif
  STEP(!counting, beginCensus())
  STEP(counting, endCensus())
  od
}

init {
  byte h;
  atomic {
    holder[HOME].end = PLACES;
    for (h : 0 .. BUDGETS - 1) { POOL(h) = LIMIT }
    run home();
    for (h : 0 .. PLACES - 1) { run range(h) }
  }
}
