/*
 * Escrow as core/ledger and core/range do it, for one budget of one workspace. The workspace has
 * PLACES positions and starts in one range; a holder is named by its first position, and holder 0 is
 * home. Charges, holds, transfers, splits and merges run while censuses are taken for a usage read.
 * Gathering, denials and cuts are in claims.pml, and who may end a seal is in merge.pml.
 *
 * Only home absorbs a holder, and its census then starts again. With PAGED, the counter is instead a
 * caller that reads home and then the other ranges, as for a usage history or a backup.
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
  byte credited;
  bool sealed;    /* it logs nothing, though home may still give to it and credit it */
  byte merges;    /* home's count, as of the split that made this holder */
  byte oldFunded; /* the totals of the holder that was absorbed here, which late messages still name */
  byte oldReturned
};
Holder holder[PLACES];
byte holds[PLACES];  /* open holds of one unit, by position */

typedef Answer { byte end; byte used; byte merges };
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
  holder[child].merges = holder[h].merges;
  holder[h].free = holder[h].free - share;
#ifdef BROKEN_CHILD_COPIES_FREE
  holder[h].free = holder[h].free + share
#endif
}

inline forgetCensus() {
  for (i : 0 .. PLACES - 1) {
    answer[i].end = 0; answer[i].used = 0; answer[i].merges = 0
  }
  counting = false; countCoversCaller = false
}

/* Home has both ends of the link in this one step, so nothing stays in transit. */
inline absorb(h) {
#ifndef BROKEN_MERGE_FORGETS_A_GIFT
  receive(h, holder[h].funded);
#endif
  credit(h, holder[h].returned);
  holder[HOME].end = holder[h].end;
  holder[HOME].free = holder[HOME].free + holder[h].free;
  holder[HOME].used = holder[HOME].used + holder[h].used;
  holder[HOME].held = holder[HOME].held + holder[h].held;
  holder[HOME].merges++;
#ifdef BROKEN_A_NAME_IS_USED_AGAIN
  holder[h].oldFunded = holder[h].funded;
#endif
#ifdef BROKEN_HOME_HEARS_THE_ABSORBED
  holder[h].oldReturned = holder[h].returned;
#endif
  holder[h].end = 0; holder[h].free = 0; holder[h].used = 0; holder[h].held = 0;
  holder[h].funded = 0; holder[h].received = 0; holder[h].returned = 0; holder[h].credited = 0;
  holder[h].sealed = false; holder[h].merges = 0;
#if !defined(PAGED) && !defined(BROKEN_CENSUS_OUTLIVES_A_MERGE)
  forgetCensus()
#endif
}

inline answerCensus(h) {
  answer[h].merges = holder[h].merges;
  answer[h].end = holder[h].end;
  answer[h].used = holder[h].used
}

#ifdef PAGED
#define IS_ASKED (me == HOME || answer[HOME].end != 0)
#define FOLLOWS_HOME(h) (answer[h].merges <= answer[HOME].merges)
#else
#define IS_ASKED true
#define FOLLOWS_HOME(h) true
#endif

/* Sums the answers that tile from home on; `at` reaches PLACES only if they cover everything. */
inline tile() {
  at = 0; sumUsed = 0;
  for (i : 0 .. PLACES - 1) {
    if
    :: i == at && answer[i].end != 0 && FOLLOWS_HOME(i) ->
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
     forgetCensus()
  :: else
  fi
}

#define EXISTS (holder[me].end != 0)
#define SERVES (EXISTS && !holder[me].sealed)
#define OWNS(p) (SERVES && me <= (p) && (p) < holder[me].end)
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
  STEP(SERVES && me != HOME && holder[me].received < t && (t <= TOLD || t <= holder[me].oldFunded), \
    receive(me, t)) \
  STEP(holder[me].credited < t && (t <= holder[me].returned || t <= holder[me].oldReturned), credit(me, t))

proctype range(byte me) {
  end: do
  /* A charge is a hold that is committed at once. */
  AT_POSITION(0) AT_POSITION(1) AT_POSITION(2) AT_POSITION(3)
  WITH_TOTAL(1) WITH_TOTAL(2) WITH_TOTAL(3) WITH_TOTAL(4)
  STEP(EXISTS && me != HOME && holder[HOME].free > 0 && holder[me].funded < TRANSFERS,
    holder[HOME].free--; holder[me].funded++)
  STEP(SERVES && me != HOME && holder[me].free > 0, returnAll(me))
  STEP(holder[HOME].end == me && holder[HOME].merges < MERGES, holder[me].sealed = true)
  STEP(holder[me].sealed, holder[me].sealed = false)
  STEP(holder[me].sealed && holder[HOME].end == me && holder[HOME].merges < MERGES, absorb(me))
  STEP(SERVES && IS_ASKED && counting && answer[me].end == 0, answerCensus(me))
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
