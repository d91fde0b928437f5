/*
 * Escrow as core/ledger and core/range do it, for one budget of one workspace. The workspace has
 * PLACES positions and starts in one range; a holder is named by its first position, and holder 0 is
 * home. Charges, holds, transfers, splits and one cut run while censuses are taken for a usage read
 * and for one request that may be denied.
 *
 * Checked: budget is conserved (P5); a read lies between what was used when it arrived and what is
 * used now (P7); no proof denies what P8 would allow; and a cut stops no higher than it must.
 *
 * Each step is one committed log entry. Letters need no state: a receiver may at any time be told any
 * total that its peer has ever reached, which covers loss, repeats, reordering and leader changes.
 */

#define HOME 0
#define MIN(a, b) ((a) < (b) -> (a) : (b))

typedef Holder {
  byte end;       /* one past its last position, or 0 while it does not exist */
  byte free;
  byte used;
  byte admitted;  /* these two totals stay behind in a split, though the holds move */
  byte freed;
  byte funded;    /* home's total given to it, and how much of that it has received */
  byte received;
  byte returned;  /* its total given to home, and how much of that home has received */
  byte credited
};
Holder holder[PLACES];
byte holds[PLACES];  /* open holds of one unit, by position */
byte cap = LIMIT;
byte owed;

typedef Answer { byte end; byte used; byte admitted; byte freed; byte returned };
Answer answer[PLACES];
bool counting, recalling;
byte censuses;

/* The one caller, with what had truly been used and freed when it arrived. */
mtype = { AWAY, ARRIVED, COVERED };
mtype caller = AWAY;
bool countCoversCaller;
byte usedAtArrival, freedAtArrival, freedInFirstCensus;

bool wasCut;
byte freedAtCut;

hidden byte i, at, sumUsed, sumAdmitted, sumFreed, allUsed, allAdmitted, allFreed, allFree, allHeld;
hidden short inTransit;

inline measure() {
  allUsed = 0; allAdmitted = 0; allFreed = 0; allFree = 0; allHeld = 0; inTransit = 0;
  for (i : 0 .. PLACES - 1) {
    allUsed = allUsed + holder[i].used;
    allAdmitted = allAdmitted + holder[i].admitted;
    allFreed = allFreed + holder[i].freed;
    allFree = allFree + holder[i].free;
    allHeld = allHeld + holds[i];
    inTransit = inTransit + holder[i].funded - holder[i].received;
    inTransit = inTransit + holder[i].returned - holder[i].credited
  }
}

inline conserved() {
  measure();
  assert(inTransit >= 0);
  assert(allFree + allHeld + allUsed + inTransit == cap);
  assert(allHeld == allAdmitted - allFreed - allUsed);
  assert(allUsed + allHeld <= cap)
}

inline payCut() {
  at = MIN(holder[HOME].free, owed);
  holder[HOME].free = holder[HOME].free - at;
  cap = cap - at;
  owed = owed - at
}

inline receive(h, total) {
  holder[h].free = holder[h].free + total - holder[h].received;
  holder[h].received = total
}

inline credit(h, total) {
  holder[HOME].free = holder[HOME].free + total - holder[h].credited;
  holder[h].credited = total;
  payCut()
}

inline returnAll(h) {
  holder[h].returned = holder[h].returned + holder[h].free;
  holder[h].free = 0
}

inline split(h, child, share) {
  holder[child].end = holder[h].end;
  holder[h].end = child;
  holder[child].free = share;
  holder[h].free = holder[h].free - share;
#ifdef BROKEN_CHILD_COPIES_FREE
  holder[h].free = holder[h].free + share
#endif
}

inline answerCensus(h) {
  if
  :: recalling && h != HOME ->
#ifndef BROKEN_CUT_IGNORES_TRANSIT
     receive(h, holder[h].funded);
#endif
     returnAll(h)
  :: else
  fi;
  answer[h].end = holder[h].end;
  answer[h].used = holder[h].used;
  answer[h].admitted = holder[h].admitted;
  answer[h].freed = holder[h].freed;
  answer[h].returned = (recalling -> holder[h].returned : 0)
}

/* Sums the answers that tile from home on; `at` reaches PLACES only if they cover everything. */
inline tile() {
  at = 0; sumUsed = 0; sumAdmitted = 0; sumFreed = 0;
  for (i : 0 .. PLACES - 1) {
    if
    :: i == at && answer[i].end != 0 ->
       sumUsed = sumUsed + answer[i].used;
       sumAdmitted = sumAdmitted + answer[i].admitted;
       sumFreed = sumFreed + answer[i].freed;
       at = answer[i].end
    :: else
    fi
  }
#ifdef BROKEN_CENSUS_DOES_NOT_TILE
  at = (at > 0 -> PLACES : 0)
#endif
}

inline endCut() {
  for (i : 1 .. PLACES - 1) {
    if
    :: answer[i].returned > holder[i].credited -> credit(i, answer[i].returned)
    :: else
    fi
  }
  payCut();
  owed = 0;
  assert(cap <= CUT_TO || cap <= allAdmitted - freedAtCut)
}

inline serveCaller() {
  assert(usedAtArrival <= sumUsed && sumUsed <= allUsed);
#ifndef BROKEN_PROOF_USES_EARLIER_CENSUS
  freedInFirstCensus = (caller == COVERED -> freedInFirstCensus : sumFreed);
#endif
  caller = COVERED;
  /* The room that the proof leaves is no less than what P8 leaves. */
  assert(cap - sumAdmitted + freedInFirstCensus >= cap - (allAdmitted - freedAtArrival))
}

/* Does nothing unless the answers tile. */
inline endCensus() {
  tile();
  if
  :: at == PLACES ->
     measure();
     if
     :: recalling -> endCut()
     :: else
     fi;
     if
     :: countCoversCaller -> serveCaller()
#ifdef BROKEN_PROOF_USES_EARLIER_CENSUS
     :: else -> freedInFirstCensus = sumFreed
#else
     :: else
#endif
     fi;
     for (i : 0 .. PLACES - 1) {
       answer[i].end = 0; answer[i].used = 0; answer[i].admitted = 0;
       answer[i].freed = 0; answer[i].returned = 0
     }
     counting = false; recalling = false; countCoversCaller = false
  :: else
  fi
}

#define EXISTS (holder[me].end != 0)
#define OWNS(p) (me <= (p) && (p) < holder[me].end)
#define MAY_ADMIT (holder[me].free > 0 && admissions < ADMISSIONS)
#define STEP(guard, action) :: d_step { (guard) -> action; conserved() }
#ifndef BROKEN_CREDIT_BEFORE_DEBIT
#define TOLD holder[me].funded
#else
#define TOLD (holder[me].funded + (holder[HOME].free > 0 && holder[me].funded < TRANSFERS -> 1 : 0))
#endif

byte admissions;

inline admit() { admissions++; holder[me].free--; holder[me].admitted++ }

#define AT_POSITION(p) \
  STEP(p < PLACES && OWNS(p) && MAY_ADMIT, admit(); holds[p]++) \
  STEP(p < PLACES && OWNS(p) && holds[p] > 0, holds[p]--; holder[me].used++) \
  STEP(p < PLACES && OWNS(p) && holds[p] > 0, holds[p]--; holder[me].freed++; holder[me].free++) \
  STEP(p < PLACES && OWNS(p) && p != me, payCut(); split(me, p, 0)) \
  STEP(p < PLACES && OWNS(p) && p != me && holder[me].free > (me == HOME -> owed : 0), \
    payCut(); split(me, p, 1))

#define WITH_TOTAL(t) \
  STEP(EXISTS && me != HOME && holder[me].received < t && t <= TOLD, receive(me, t)) \
  STEP(holder[me].credited < t && t <= holder[me].returned, credit(me, t))

proctype range(byte me) {
  end: do
  /* A charge is a hold that is committed at once. */
  AT_POSITION(0) AT_POSITION(1) AT_POSITION(2) AT_POSITION(3)
  WITH_TOTAL(1) WITH_TOTAL(2) WITH_TOTAL(3) WITH_TOTAL(4)
  STEP(EXISTS && me != HOME && holder[HOME].free > owed && holder[me].funded < TRANSFERS,
    payCut(); holder[HOME].free--; holder[me].funded++)
  STEP(me != HOME && holder[me].free > 0, returnAll(me))
  STEP(EXISTS && counting && answer[me].end == 0, answerCensus(me))
  od
}

proctype home() {
  end: do
  :: d_step { caller == AWAY ->
       measure(); caller = ARRIVED; usedAtArrival = allUsed; freedAtArrival = allFreed;
#ifdef BROKEN_CENSUS_BEGAN_TOO_EARLY
       countCoversCaller = counting
#endif
     }
  :: d_step { !counting && censuses < CENSUSES ->
       censuses++; counting = true; recalling = owed > 0; countCoversCaller = caller != AWAY }
  STEP(counting, endCensus())
  STEP(!wasCut && CUT_TO < LIMIT,
    wasCut = true; measure(); freedAtCut = allFreed; owed = cap - CUT_TO; payCut())
  od
}

init {
  byte h;
  atomic {
    holder[HOME].end = PLACES;
    holder[HOME].free = LIMIT;
    run home();
    for (h : 0 .. PLACES - 1) { run range(h) }
  }
}
