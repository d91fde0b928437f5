/*
 * Moves (CopyCheck, StayingVoters, PeerMoves). The folders of the first MOVERS voters are started
 * at new addresses, while their originals run on unheard, and never learn of it. A mover counts
 * once a majority of voters that are in place have taken its claim. It is in place itself once it
 * has recovered, for which every voter must answer it.
 *
 * Checked: originals whose movers count can never be a leader and its majority.
 */

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4))
#define ALL (BIT(VOTERS) - 1)

/* Process v is voter v's original, and VOTERS + v its mover. */
#define VOTER_OF(p) ((p) % VOTERS)
#define IS_MOVER(p) ((p) >= VOTERS)
#define COUNTS(p) (!IS_MOVER(p) || HAS(counting, VOTER_OF(p)))
#ifndef BROKEN_MOVERS_ARE_WITNESSES
#define IS_IN_PLACE(p) (!IS_MOVER(p) || HAS(recovered, VOTER_OF(p)))
#else
#define IS_IN_PLACE(p) true
#endif

byte taken[VOTERS + MOVERS]; /* the movers that each process has in place of their originals */
byte heard[MOVERS];          /* first the witnesses, and then the answers to its restart */
byte counting, recovered;

proctype link(byte v; byte p) {
  end: do
  :: d_step { !HAS(counting, v) && IS_IN_PLACE(p) ->
#ifndef BROKEN_AN_ANSWER_IS_ENOUGH
       taken[p] = taken[p] | BIT(v);
#endif
       heard[v] = heard[v] | BIT(VOTER_OF(p));
       if
       :: 2 * COUNT(heard[v]) > VOTERS -> counting = counting | BIT(v); heard[v] = BIT(v)
       :: else
       fi }
  :: d_step { HAS(counting, v) && !HAS(recovered, v) && COUNTS(p) &&
       (IS_MOVER(p) || !HAS(taken[VOTERS + v], p)) ->
       taken[p] = taken[p] | BIT(v);
       taken[VOTERS + v] = taken[VOTERS + v] | (IS_MOVER(p) -> BIT(VOTER_OF(p)) : 0);
       heard[v] = heard[v] | BIT(VOTER_OF(p));
       recovered = recovered | (heard[v] == ALL -> BIT(v) : 0) }
  od
}

#define FOLLOWS(v, leader) \
  (v < MOVERS && HAS(counting, v) && !HAS(taken[v], leader) && !HAS(taken[leader], v))

proctype original(byte leader) {
  end: d_step { HAS(counting, leader) &&
    2 * (FOLLOWS(0, leader) + FOLLOWS(1, leader) + FOLLOWS(2, leader) + FOLLOWS(3, leader)) > VOTERS ->
    assert(false) }
}

init {
  byte v, p;
  atomic {
    for (v : 0 .. MOVERS - 1) {
      run original(v);
      for (p : 0 .. VOTERS + MOVERS - 1) {
        if :: VOTER_OF(p) != v -> run link(v, p) :: else fi
      }
    }
  }
}
