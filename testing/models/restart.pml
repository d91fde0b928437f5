/*
 * The restart rule of core/raft: a replica may come back with any earlier log, and with no memory
 * of its votes. The group is the child of a split, and may promote a learner and remove voters.
 *
 * Checked: a term has one leader; a leader has every entry committed in an earlier term; commits
 * lie on one log; and the best log that a restarted replica hears of holds every committed entry.
 * The last is what lets a parent tell which splits an earlier run of it may have applied, so here
 * a node that has restarted makes a recovering child.
 *
 * These settings add the ways to lead, or to vote, that skip part of an election or of recovery.
 * HANDOVER: a leader tells a successor to stand, in a message that may arrive at any later time.
 * STRIDE: only its multiples are stood for, and a handover in a term between makes a leader at once.
 * With EARLIER, nodes first run a release that stands for any term, until all are upgraded.
 * VOUCH: a node is lost for good, and an operator has a restarted one stop waiting for it.
 * With VOUCH=2 node 0 restarts on its own disk. If it then waits for a better log, it asks again
 * after the loss and settles for the best that is left, though another node's disk may be old.
 * ALONE: one of two voters is lost for good, and the other drops it. No disk is old.
 * With three voters at first, the removal that made the pair may be uncommitted.
 * With ALONE=2 nobody is lost, each of the two may be told that the other is, and the directory decides.
 * With ALONE=3 a learner decides instead, which hears of nothing but the claims.
 *
 * These let lost and old disks together be a majority, where a running node can know.
 * DAMAGE: every disk that restarts is known to have lost something.
 * With DAMAGE=2 node 0 restarts on its own disk, or on one that lacks a commit which it has told its peers of.
 * LEARNER_KNOWS: a voter is lost, or restarts, only while the learner has its term and every commit.
 *
 * SWAP: a learner may be promoted in joint consensus with the voter that it replaces.
 *
 * CRASHES: that many times, any node loses what it has not synced, and restarts with its boot note.
 * Only then is a write apart from its sync. An old disk never matches the note, so it restarts as before.
 *
 * A request and its effect on the receiver are one step. The sender may act on the reply at any
 * later time, also after the receiver's restart, which stands for delay. Loss is a step not taken.
 */

#ifndef HANDOVER
#define HANDOVER 0
#endif
#ifndef STRIDE
#define STRIDE 1
#endif
#ifndef EARLIER
#define EARLIER 0
#endif
#ifndef VOUCH
#define VOUCH 0
#endif
#ifndef ALONE
#define ALONE 0
#endif

#ifndef SWAP
#define SWAP 0
#endif
#ifndef CRASHES
#define CRASHES 0
#endif

#ifndef DAMAGE
#define DAMAGE 0
#endif
#ifndef LEARNER_KNOWS
#define LEARNER_KNOWS 0
#endif

#include "restart/state.pml"
#include "restart/disk.pml"
#include "restart/consensus.pml"
#include "restart/recovery.pml"

#define LEARNER_IS_CURRENT (!LEARNER_KNOWS \
  || (node[VOTERS].term >= node[me].term && (entry[node[VOTERS].last].path & committed) == committed))
#define MAY_RESTART (!ALONE && me < OLD_DISKS && !HAS(restarted, me) && LEARNER_IS_CURRENT)
/* By symmetry, the lost node is either the first leader that never restarts or one other. */
#define MAY_BE_LOST (lost == 0 && ((ALONE == 1 && me == 1) || (VOUCH && (me == OLD_DISKS || me == OLD_DISKS + 1))) \
  && LEARNER_IS_CURRENT)
#define MAY_BE_LEFT_WITH(p) (DAMAGE != 2 || (p) == node[me].last || !HAS(entry[p].path, told))
#define WITH_PEER(p) \
  :: d_step { p < NODES && p != me && MAY_VOTE(me, p) -> vote(me, p) } \
  :: d_step { p < NODES && p != me && node[p].role == LEADER \
       && HAS(VOTERS_OF(p) | LEARNERS_OF(p), me) && node[p].term >= node[me].term -> replicate(me, p) } \
  :: d_step { p < NODES && p != me && ASKS(me) && heard[me].from[p] == 0 \
       && ALIVE(p) -> hear(me, p) } \
  :: d_step { p < NODES && p != me && MAY_HAND_OVER(me, p) -> handOver(me, p) } \
  :: d_step { p < NODES && MAY_REMOVE(me, p) -> remove(me, p) } \
  :: d_step { p < NODES && MAY_SWAP(me, p) \
       -> append(me, VOTERS_OF(me) | LEARNERS_OF(me), 0, LEARNERS_OF(me) | BIT(p)) } \
  :: d_step { p <= ENTRIES && MAY_RESTART && HAS(entry[node[me].last].path, p) \
       && MAY_BE_LEFT_WITH(p) && (!KEEPS_ITS_DISK(me) || p == node[me].last) -> restart(me, p) }

proctype replica(byte me) {
  end: do
  :: d_step { MAY_STAND(me) -> e = STANDS_FOR(me); stand(me, e) }
  :: d_step { node[me].role == CANDIDATE && QUORUM(node[me].support, node[me].last) -> sync(me); lead(me) }
  :: d_step { MAY_APPEND(me) -> append(me, VOTERS_OF(me), LEARNERS_OF(me), SWAPPING_OF(me)) }
  :: d_step { MAY_CHANGE(me) && LEARNERS_OF(me) != 0 ->
       append(me, VOTERS_OF(me) | LEARNERS_OF(me), 0, 0) }
  :: d_step { node[me].role == LEADER && QUORUM(node[me].support, node[me].last) -> commit(me) }
  :: d_step { MAY_TAKE_OVER(me) -> takeOver(me) }
  :: d_step { me == 0 && earlierRelease -> upgrade() }
  :: d_step { MAY_GO_ALONE(me) -> goAlone(me) }
  :: d_step { MAY_CLAIM(me) -> claim(me) }
  :: d_step { MAY_PUBLISH(me) -> publish(me) }
  :: d_step { DAMAGE == 2 && me == 0 && restarted == 0 -> told = LAST_COMMIT(node[me].last) }
  :: atomic { MAY_BE_LOST -> d_step { lose(me) }; break }
  :: d_step { MAY_RESTART && DAMAGE != 2 && !KEEPS_ITS_DISK(me) -> restart(me, 0); applySplit(me) }
  :: d_step { CRASHES && HAS_UNSYNCED(me) -> sync(me) }
  :: d_step { crashes < CRASHES -> crash(me) }
  :: d_step { ASKS(me) -> finishAsking(me); skip }
  WITH_PEER(0) WITH_PEER(1) WITH_PEER(2) WITH_PEER(3) WITH_PEER(4) WITH_PEER(5)
  od;
  endLost: false
}

init {
  byte n;
  atomic {
    entry[0].term = 1;
    entry[0].path = BIT(0);
    entry[0].voters = BIT(VOTERS) - 1;
    entry[0].learners = LEARNER << VOTERS;
    /* By symmetry, the first leader is either a node that may restart or one that will not. */
    if
    :: firstLeader = 0
    :: firstLeader = OLD_DISKS
    :: VOUCH == 2 -> firstLeader = 1
    fi;
    for (n : 0 .. NODES - 1) {
      d_step { applySplit(n); sync(n) };
      run replica(n)
    }
  }
}
