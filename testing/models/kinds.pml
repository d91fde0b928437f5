/*
 * The restart rule for a group's only voter (OnlyVoters, ClusterKind). One group gains and loses
 * voters, as far as its cluster's kind allows. One node keeps a copy of its disk from any instant,
 * and may come back on it. The operator tells the truth. A node with other voters on its disk asks
 * them, which is for restart.pml.
 *
 * Checked: no node goes on as the only voter of a group that has moved on without its disk.
 */

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define AT_MOST_TWO(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) <= 2)

mtype = { EARLIER, SINGLE, REPLICATED };
typedef Disk { mtype kind; byte voters; bool vouched };
Disk now[3], copy;
byte members, voters, waiting, victim;
bool upgraded;

#define IS_CURRENT(n) (now[n].voters == voters)
#define LEADS(n) (HAS(voters, n) && IS_CURRENT(n) && !HAS(waiting, n))

#ifndef BROKEN_SINGLE_ADMITS
#define MAY_ADMIT(n) (now[n].kind != SINGLE)
#else
#define MAY_ADMIT(n) true
#endif
#if defined(BROKEN_SINGLE_ADMITS)
#define MAY_MOVE(n, to) (now[n].kind != SINGLE || now[to].kind == REPLICATED)
#elif defined(BROKEN_PAIR_MOVES)
#define MAY_MOVE(n, to) true
#else
#define MAY_MOVE(n, to) (now[n].kind != SINGLE)
#endif
#if defined(BROKEN_EARLIER_DISK_IS_TRUSTED)
#define TRUSTS_ITS_DISK(n) (now[n].kind != REPLICATED)
#elif defined(BROKEN_ONLY_VOTER_IS_TRUSTED)
#define TRUSTS_ITS_DISK(n) (now[n].kind != EARLIER)
#elif defined(BROKEN_VOUCH_IS_STORED)
#define TRUSTS_ITS_DISK(n) (now[n].kind == SINGLE || now[n].vouched)
#else
#define TRUSTS_ITS_DISK(n) (now[n].kind == SINGLE)
#endif

inline assign(to, from) { to.kind = from.kind; to.voters = from.voters; to.vouched = from.vouched }

inline tell(n) { now[n].voters = (n == victim -> now[n].voters : voters) }

/* Only the victim can miss a change. */
inline changeVoters(n, changed) { voters = changed; now[n].voters = voters; tell(0); tell(1); tell(2) }

proctype towards(byte n; byte other) {
  end: do
  :: d_step { HAS(members, n) && !HAS(members, other) && MAY_ADMIT(n) ->
       members = members | BIT(other);
       now[other].kind = (now[n].kind == SINGLE -> REPLICATED : now[n].kind);
       copy.kind = (other == victim -> now[other].kind : copy.kind) }
  :: d_step { LEADS(n) && HAS(members, other) && !HAS(voters, other) && MAY_MOVE(n, other) ->
       changeVoters(n, voters | BIT(other)) }
  /* By a move, a repair or `vouch --alone`. Even a single cluster may do the last. */
  :: d_step { LEADS(n) && HAS(voters, other) -> changeVoters(n, voters & ~BIT(other)) }
  od
}

proctype node(byte n) {
  end: do
  :: d_step { n == victim && HAS(members, n) -> assign(copy, now[n]) }
  /* A leader's call brings it up to date. */
  :: d_step { HAS(members, n) && voters != BIT(n) ->
       now[n].voters = voters; waiting = waiting & ~BIT(n) }
  :: d_step { upgraded && n == victim && HAS(members, n) ->
       assign(now[n], copy); waiting = waiting | BIT(n) }
  :: d_step { HAS(waiting, n) && now[n].voters == BIT(n) && TRUSTS_ITS_DISK(n) ->
       assert(IS_CURRENT(n)); waiting = waiting & ~BIT(n) }
  :: d_step { HAS(waiting, n) && voters == BIT(n) && IS_CURRENT(n) ->
       now[n].vouched = true; waiting = waiting & ~BIT(n) }
  /* `init --existing`, which the nodes of a pair get at different times. */
  :: d_step { upgraded && HAS(members, n) && now[n].kind == EARLIER && IS_CURRENT(n) &&
       AT_MOST_TWO(members) -> now[n].kind = SINGLE }
  :: d_step { upgraded && HAS(members, n) && now[n].kind == EARLIER && !AT_MOST_TWO(now[n].voters) ->
       now[n].kind = REPLICATED }
  od
}

init {
  byte n, other;
  mtype founded;
  atomic {
    if
    :: founded = EARLIER; members = 1; voters = 1
    :: founded = SINGLE; members = 1; voters = 1; upgraded = true
    :: founded = SINGLE; members = 3; voters = 1; upgraded = true
    :: founded = REPLICATED; members = 7; voters = 7; upgraded = true
    fi;
    select (victim : 0 .. 1);
    copy.kind = founded; copy.voters = voters;
    for (n : 0 .. 2) {
      now[n].kind = founded; now[n].voters = voters;
      run node(n);
      for (other : 0 .. 2) {
        if
        :: other != n -> run towards(n, other)
        :: else
        fi
      }
    }
  };
  upgraded = true
}
