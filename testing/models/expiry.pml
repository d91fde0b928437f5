/*
 * What home knows of expiries while a budget is gathered. One holder starts with two positions, each
 * with one key, and may split. A key may be held from before the gathering, or is reserved by a
 * claim. Its hold is extended, or ends by a claim that only frees budget, or by one that asks for
 * more. Home may put off any claim that asks for budget, and any whose period it lacks.
 *
 * Checked: the pool counts no hold that expires before the time up to which home takes it for exact.
 * So a request that has been under way since that time is denied by no hold that had expired (P8).
 *
 * Each holder has its own logged time. The last batch that it has sent may arrive at any time, or
 * again, or never. Home judges claims in the order in which it submits them, so that is one step.
 */

#define NEVER (TIMES + 2)
#define LEAST(a, b) ((a) < (b) -> (a) : (b))

mtype = { RESERVE, FREE, EXCESS };

typedef Holder {
  byte end;       /* one past its last position, or 0 while it does not exist */
  byte time;
  byte claimed; byte copied;
  byte key[CLAIMS]; mtype kind[CLAIMS];
  /* Its batch, with the mark. */
  byte first; byte upTo; byte toldCopied; byte toldEnd; byte toldBefore;
  /* Home's. */
  byte judged; byte doubted; bool granted[CLAIMS]
};
Holder holder[2];

/* By key. `counted` is whether the pool lacks its budget. */
bool held[2], claimed[2], used[2], counted[2];
byte expires[2], claims;

/* Home's leader knows these of each position. */
byte marked[2], answered[2], census[2];
byte sinceBegun = NEVER, sinceCounted = NEVER;
bool counting;

hidden byte i, n, k, bound, ending;

#define ME holder[me]
#define OWNS(p) (me <= (p) && (p) < ME.end)
#define MAY_CLAIM(p) (OWNS(p) && !claimed[p] && claims < CLAIMS)
#define BY_CENSUS(p) LEAST(census[p], sinceCounted)
#define KNOWN(p) (marked[p] > BY_CENSUS(p) -> marked[p] : BY_CENSUS(p))

inline check() {
  bound = KNOWN(0); k = KNOWN(1);
  for (i : 0 .. 1) { assert(!counted[i] || expires[i] >= LEAST(bound, k)) }
}

#define STEP(guard, action) :: d_step { (guard) -> action; check(); skip }

inline claim(p, what) {
  claims++; claimed[p] = true; ME.key[ME.claimed] = p; ME.kind[ME.claimed] = what; ME.claimed++
}

inline copy() {
  k = ME.key[ME.copied];
  held[k] = (ME.granted[ME.copied] -> ME.kind[ME.copied] == RESERVE : held[k]);
  claimed[k] = false; expires[k] = (held[k] -> expires[k] : 0);
  ME.key[ME.copied] = 0; ME.kind[ME.copied] = 0; ME.granted[ME.copied] = false; ME.copied++
}

#ifndef BROKEN_MARK_COUNTS_ON_AN_UNSENT_END
#define SENT(n) (n < ME.upTo)
#else
#define SENT(n) true
#endif
#ifndef BROKEN_MARK_COUNTS_ON_AN_EXCESS
#define ONLY_FREES(n) (ME.kind[n] == FREE)
#else
#define ONLY_FREES(n) (ME.kind[n] != RESERVE)
#endif
#ifndef BROKEN_MARK_OMITS_PENDING_RESERVATIONS
#define MAY_COUNT(p) (OWNS(p) && (held[p] || claimed[p]))
#else
#define MAY_COUNT(p) (OWNS(p) && held[p])
#endif

inline send(from, to) {
  ME.first = from; ME.upTo = to; ME.toldCopied = ME.copied; ME.toldEnd = ME.end;
#ifndef BROKEN_MARK_PASSES_THE_LOGGED_TIME
  bound = ME.time;
#else
  bound = NEVER;
#endif
  for (i : 0 .. 1) {
    ending = false;
    for (n : 0 .. CLAIMS - 1) {
      ending = ending || (ME.copied <= n && n < ME.claimed && ME.key[n] == i && SENT(n) && ONLY_FREES(n))
    }
    bound = (MAY_COUNT(i) && !ending -> LEAST(bound, expires[i]) : bound)
  }
  ME.toldBefore = bound
}

/* `fits`: the pool pays what is asked. `lacksPeriod`: home puts off even what only frees. */
inline receive(fits, lacksPeriod) {
  do
  :: ME.judged < ME.upTo ->
     n = ME.judged; k = ME.key[n]; ME.judged++;
     ME.granted[n] = !lacksPeriod && (fits || ME.kind[n] == FREE);
     counted[k] = (ME.granted[n] -> ME.kind[n] == RESERVE : counted[k]);
#ifndef BROKEN_EVERY_END_IS_GRANTED
     ME.doubted = (lacksPeriod -> ME.judged : ME.doubted);
#endif
     bound = (ME.kind[n] == RESERVE -> expires[k] : NEVER);
     sinceBegun = LEAST(sinceBegun, bound); sinceCounted = LEAST(sinceCounted, bound)
  :: else -> break
  od;
  noteMark()
}

#ifndef BROKEN_MARK_SPEAKS_FOR_A_CHILD
#define COVERS(p) (me <= (p) && (p) < ME.toldEnd)
#else
#define COVERS(p) (me <= (p))
#endif

inline noteMark() {
  for (i : 0 .. 1) {
    marked[i] = (COVERS(i) && ME.toldCopied >= ME.doubted && ME.toldBefore > marked[i] -> ME.toldBefore : marked[i])
  }
}

inline answerCensus() {
  bound = NEVER;
  for (i : 0 .. 1) { bound = (OWNS(i) && (held[i] || claimed[i]) -> LEAST(bound, expires[i]) : bound) }
  for (i : 0 .. 1) { answered[i] = (OWNS(i) -> bound : answered[i]) }
}

#define AT_POSITION(p) \
  STEP(MAY_CLAIM(p) && !used[p], used[p] = true; expires[p] = ME.time + 1; claim(p, RESERVE)) \
  STEP(MAY_CLAIM(p) && held[p], claim(p, FREE)) \
  STEP(MAY_CLAIM(p) && held[p], claim(p, EXCESS)) \
  STEP(OWNS(p) && held[p] && !claimed[p] && ME.time < expires[p] && expires[p] < TIMES, expires[p]++)

proctype range(byte me) {
  end: do
  AT_POSITION(0) AT_POSITION(1)
  STEP(ME.end != 0 && ME.time < TIMES, ME.time++)
  STEP(me == 0 && ME.end == 2 && ME.copied == ME.claimed, ME.end = 1; holder[1].end = 2; holder[1].time = ME.time)
  STEP(ME.copied < ME.claimed, send(ME.copied, ME.copied + 1))
  STEP(ME.copied < ME.claimed, send(ME.copied, ME.claimed))
  STEP(ME.copied < ME.claimed, send(ME.claimed - 1, ME.claimed))
  STEP(ME.upTo != 0 && ME.first <= ME.judged, receive(true, false))
  STEP(ME.upTo != 0 && ME.first <= ME.judged, receive(false, false))
  STEP(ME.upTo != 0 && ME.first <= ME.judged, receive(false, true))
#ifdef BROKEN_MARK_COUNTS_AFTER_A_GAP
  STEP(ME.upTo != 0, noteMark())
#endif
  STEP(ME.copied < ME.judged, copy())
  STEP(ME.end != 0 && counting && answered[me] == 0, answerCensus())
  od
}

inline changeLeader() {
  counting = false; sinceBegun = NEVER; sinceCounted = NEVER;
  for (i : 0 .. 1) {
    marked[i] = 0; answered[i] = 0; census[i] = 0;
#ifndef BROKEN_NEW_HOME_DOUBTS_NOTHING
    holder[i].doubted = holder[i].judged
#else
    holder[i].doubted = 0
#endif
  }
}

inline endCensus() {
  counting = false; sinceCounted = sinceBegun;
  for (i : 0 .. 1) { census[i] = answered[i]; answered[i] = 0 }
}

proctype home() {
  end: do
  STEP(!counting, counting = true; sinceBegun = NEVER)
  STEP(answered[0] != 0 && answered[1] != 0, endCensus())
  STEP(true, changeLeader())
  od
}

init {
  atomic {
    holder[0].end = 2;
    if
    :: held[1] = true; used[1] = true; counted[1] = true; expires[1] = 1
    :: skip
    fi;
    run home(); run range(0); run range(1)
  }
}
