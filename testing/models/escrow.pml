/*
 * Escrow as core/ledger and core/range do it, for one budget of one workspace. The workspace has
 * PLACES positions and starts in one range; a holder is named by its first position, and holder 0 is
 * home. Charges, holds, transfers and splits run while censuses are taken for a usage read. Gathering,
 * denials and cuts are in claims.pml.
 *
 * Checked: budget is conserved (P5), and a read lies between what was used when it arrived and what is
 * used now (P7).
 *
 * Each step is one committed log entry. Messages need no state: a receiver may at any time be told any
 * total that its peer has ever reached, which covers loss, repeats, reordering and leader changes.
 */

#define HOME 0

typedef Holder {
  byte end;       /* one past its last position, or 0 while it does not exist */
  byte free;
  byte used;
  short held;     /* this total stays behind in a split, though the holds move */
  byte funded;    /* home's total given to it, and how much of that it has received */
  byte received;
  byte returned;  /* its total given to home, and how much of that home has received */
  byte credited
};
Holder holder[PLACES];
byte holds[PLACES];  /* open holds of one unit, by position */

typedef Answer { byte end; byte used; };
Answer answer[PLACES];
bool counting;
byte censuses;

/* The one caller, with what had truly been used when it arrived. */
mtype = { AWAY, ARRIVED };
mtype caller = AWAY;
bool countCoversCaller;
byte usedAtArrival;

hidden byte i, at, sumUsed, allUsed, allFree, allHeld;
hidden short inTransit, countedHeld;

inline measure() {
  allUsed = 0; countedHeld = 0; allFree = 0; allHeld = 0; inTransit = 0;
  for (i : 0 .. PLACES - 1) {
    allUsed = allUsed + holder[i].used;
    countedHeld = countedHeld + holder[i].held;
    allFree = allFree + holder[i].free;
    allHeld = allHeld + holds[i];
    inTransit = inTransit + holder[i].funded - holder[i].received;
    inTransit = inTransit + holder[i].returned - holder[i].credited
  }
}

inline conserved() {
  measure();
  assert(inTransit >= 0);
  assert(allFree + allHeld + allUsed + inTransit == LIMIT);
  assert(allHeld == countedHeld);
  assert(allUsed + allHeld <= LIMIT)
}

inline receive(h, total) {
  holder[h].free = holder[h].free + total - holder[h].received;
  holder[h].received = total
}

inline credit(h, total) {
  holder[HOME].free = holder[HOME].free + total - holder[h].credited;
  holder[h].credited = total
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
  answer[h].end = holder[h].end;
  answer[h].used = holder[h].used
}

/* Sums the answers that tile from home on; `at` reaches PLACES only if they cover everything. */
inline tile() {
  at = 0; sumUsed = 0;
  for (i : 0 .. PLACES - 1) {
    if
    :: i == at && answer[i].end != 0 ->
       sumUsed = sumUsed + answer[i].used;
       at = answer[i].end
    :: else
    fi
  }
#ifdef BROKEN_CENSUS_DOES_NOT_TILE
  at = (at > 0 -> PLACES : 0)
#endif
}

/* Does nothing unless the answers tile. */
inline endCensus() {
  tile();
  if
  :: at == PLACES ->
     measure();
     assert(!countCoversCaller || (usedAtArrival <= sumUsed && sumUsed <= allUsed));
     for (i : 0 .. PLACES - 1) {
       answer[i].end = 0; answer[i].used = 0
     }
     counting = false; countCoversCaller = false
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

inline admit() { admissions++; holder[me].free--; holder[me].held++ }

#define AT_POSITION(p) \
  STEP(p < PLACES && OWNS(p) && MAY_ADMIT, admit(); holds[p]++) \
  STEP(p < PLACES && OWNS(p) && holds[p] > 0, holds[p]--; holder[me].held--; holder[me].used++) \
  STEP(p < PLACES && OWNS(p) && holds[p] > 0, holds[p]--; holder[me].held--; holder[me].free++) \
  STEP(p < PLACES && OWNS(p) && p != me, split(me, p, 0)) \
  STEP(p < PLACES && OWNS(p) && p != me && holder[me].free > 0, split(me, p, 1))

#define WITH_TOTAL(t) \
  STEP(EXISTS && me != HOME && holder[me].received < t && t <= TOLD, receive(me, t)) \
  STEP(holder[me].credited < t && t <= holder[me].returned, credit(me, t))

proctype range(byte me) {
  end: do
  /* A charge is a hold that is committed at once. */
  AT_POSITION(0) AT_POSITION(1) AT_POSITION(2) AT_POSITION(3)
  WITH_TOTAL(1) WITH_TOTAL(2) WITH_TOTAL(3) WITH_TOTAL(4)
  STEP(EXISTS && me != HOME && holder[HOME].free > 0 && holder[me].funded < TRANSFERS,
    holder[HOME].free--; holder[me].funded++)
  STEP(me != HOME && holder[me].free > 0, returnAll(me))
  STEP(EXISTS && counting && answer[me].end == 0, answerCensus(me))
  od
}

proctype home() {
  end: do
  :: d_step { caller == AWAY ->
       measure(); caller = ARRIVED; usedAtArrival = allUsed;
#ifdef BROKEN_CENSUS_BEGAN_TOO_EARLY
       countCoversCaller = counting
#endif
     }
  :: d_step { !counting && censuses < CENSUSES ->
       censuses++; counting = true; countCoversCaller = caller != AWAY }
  STEP(counting, endCensus())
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
