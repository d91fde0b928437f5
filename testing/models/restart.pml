/*
 * The restart rule of core/raft: a replica may come back with any earlier log, and with no memory
 * of its votes. The group is the child of a split, and may promote a learner and remove voters.
 *
 * Checked: a term has one leader; a leader has every entry committed in an earlier term; commits
 * lie on one log; and the best log that a restarted replica hears of holds every committed entry.
 * The last is what lets a parent tell which splits an earlier run of it may have applied, so here
 * a node that has restarted makes a recovering child.
 *
 * Three settings add the ways to lead, or to vote, that skip part of an election or of recovery.
 * HANDOVER: a leader tells a successor to stand, in a message that may arrive at any later time.
 * VOUCH: a node is lost for good, and an operator has a restarted one stop waiting for it.
 * ALONE: one of two voters is lost for good, and the other drops it. No disk is old.
 *
 * A request and its effect on the receiver are one step. The sender may act on the reply at any
 * later time, also after the receiver's restart, which stands for delay. Loss is a step not taken.
 */

#ifndef HANDOVER
#define HANDOVER 0
#endif
#ifndef VOUCH
#define VOUCH 0
#endif
#ifndef ALONE
#define ALONE 0
#endif

#define NODES (VOTERS + LEARNER)
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define SIZE(set) (HAS(set,0) + HAS(set,1) + HAS(set,2) + HAS(set,3) + HAS(set,4) + HAS(set,5))
#define MAJORITY(set, of) (2 * SIZE((set) & (of)) > SIZE(of))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* Entries form a tree, and a log is named by its last entry. Entry 0 is the group's first state. */
typedef Entry {
  byte term;
  byte path;      /* the set of entries from 0 to this one */
  byte change;    /* the last membership entry on that path */
  byte previous;  /* the membership entry before that one */
  byte voters;
  byte learners
};
Entry entry[ENTRIES + 1];
byte entries = 1;
byte committed = 1;
byte committedInOwnTerm = 1;  /* the rest were committed by a later entry, in its term */
#define RECENCY(e) (entry[e].term * 8 + (e))
#define SETTLED(e) (HAS(committed, entry[e].change) -> entry[e].change : entry[e].previous)
#define STANDS(n, e) HAS(entry[e].voters, n)
#define DROPPED(n, e) (!HAS(entry[SETTLED(e)].voters | entry[SETTLED(e)].learners, n))

mtype = { ASKING, FOLLOWER, CANDIDATE, LEADER };
typedef Replica {
  mtype role;
  byte term;     /* it votes only in a later term, so this also stands for its vote */
  byte last;
  byte support;  /* a candidate's votes, or the copies of a leader's last entry */
  byte bar       /* the recency of the best log heard of, until its own is as recent */
};
Replica node[NODES];

/* Only nodes below OLD_DISKS restart. An answer is the sender's last entry plus one. */
typedef Answers { byte from[NODES]; byte recovering };
Answers heard[OLD_DISKS];
byte restarted;
byte committedAtRestart[OLD_DISKS];

byte firstLeader;
byte electedWith[TERMS + 1];  /* the log of each term's leader when elected, plus one */

/* One handover in a run. Its sender keeps its vote in that term for the successor, until it restarts. */
byte handoverTerm, handoverFrom, handoverTo;
bool handoverInFlight, voteKept;

/* A lost node takes no step and answers nothing, but its last requests may still arrive. */
byte lost;
#define ALIVE(n) (!HAS(lost, n))

hidden byte i, e, settled, needed, counted, answered, best;

inline follow(n, newTerm) {
  node[n].term = MAX(node[n].term, newTerm);
  node[n].role = (node[n].role == ASKING -> ASKING : FOLLOWER);
  node[n].support = 0
}

inline lead(n) {
  assert(electedWith[node[n].term] == 0);
  electedWith[node[n].term] = node[n].last + 1;
  for (i : 0 .. ENTRIES) {
    assert(!HAS(committedInOwnTerm & ~entry[node[n].last].path, i) || entry[i].term >= node[n].term)
  }
  node[n].role = LEADER;
  node[n].support = 0
}

inline applySplit(n) {
  node[n].term = 1;
  if
#if defined(BROKEN_CHILD_IS_TRUSTED)
  :: !HAS(restarted, n) && n == firstLeader -> lead(n)
  :: HAS(restarted, n) && n == firstLeader -> node[n].role = ASKING
#elif defined(BROKEN_FIRST_LEADER_LEADS_AGAIN)
  :: n == firstLeader -> lead(n)
  :: HAS(restarted, n) && n != firstLeader -> node[n].role = ASKING
#else
  :: !HAS(restarted, n) && n == firstLeader -> lead(n)
  :: HAS(restarted, n) -> node[n].role = ASKING
#endif
  :: else -> node[n].role = FOLLOWER
  fi
}

#define MAY_STAND(n) (TAKES_PART(n) && node[n].role != LEADER && node[n].term < TERMS \
  && node[n].bar == 0 && STANDS(n, node[n].last))

inline stand(n) {
  node[n].term++;
  node[n].role = CANDIDATE;
  node[n].support = BIT(n)
}

#define MAY_VOTE(n, c) (node[c].role == CANDIDATE && TAKES_PART(n) \
  && (node[c].term > node[n].term || KEPT_FOR(n, c)) \
  && RECENCY(node[c].last) >= MAX(RECENCY(node[n].last), node[n].bar))
#define KEPT_FOR(n, c) (voteKept && (n) == handoverFrom && (c) == handoverTo \
  && node[n].term == handoverTerm && node[c].term == handoverTerm)
#define TAKES_PART(n) (node[n].role != ASKING)

inline vote(n, c) {
  follow(n, node[c].term);
  node[c].support = node[c].support | BIT(n)
}

#define MAY_HAND_OVER(n, p) (HANDOVER && handoverTerm == 0 && node[n].role == LEADER \
  && node[n].term < TERMS && HAS(committed, node[n].last) && node[p].last == node[n].last \
  && TAKES_PART(p) && STANDS(p, node[n].last))

inline handOver(n, p) {
  handoverTerm = node[n].term + 1;
  handoverFrom = n;
  handoverTo = p;
  handoverInFlight = true;
  voteKept = true;
  follow(n, handoverTerm)
}

#define MAY_TAKE_OVER(n) (handoverInFlight && (n) == handoverTo && MAY_STAND(n) \
  && node[n].term < handoverTerm)

inline takeOver(n) {
  handoverInFlight = false;
  node[n].term = handoverTerm - 1;
  stand(n);
#ifdef BROKEN_HANDOVER_IS_A_VOTE
  node[n].support = node[n].support | BIT(handoverFrom)
#endif
}

inline append(n, newVoters, newLearners) {
  e = node[n].last;
  entry[entries].term = node[n].term;
  entry[entries].path = entry[e].path | BIT(entries);
  entry[entries].voters = newVoters;
  entry[entries].learners = newLearners;
  entry[entries].change = (entry[entries].voters == entry[e].voters -> entry[e].change : entries);
  entry[entries].previous =
    (entry[entries].voters == entry[e].voters -> entry[e].previous : entry[e].change);
  node[n].last = entries;
  node[n].support = BIT(n);
  entries++
}

#define VOTERS_OF(n) entry[node[n].last].voters
#define LEARNERS_OF(n) entry[node[n].last].learners
#define MAY_APPEND(n) (node[n].role == LEADER && entries <= ENTRIES)
#define MAY_CHANGE(n) (CHANGES && MAY_APPEND(n) && HAS(committed, entry[node[n].last].change) \
  && entry[node[n].last].term == node[n].term && HAS(committed, node[n].last))

#define CAN_SPARE(n, p) (MAY_CHANGE(n) && HAS(VOTERS_OF(n), p) && SIZE(VOTERS_OF(n)) > FEWEST)
#ifndef BROKEN_LEADER_REMOVES_ITSELF
#define MAY_REMOVE(n, p) (CAN_SPARE(n, p) && (p) != (n))
#else
#define MAY_REMOVE(n, p) CAN_SPARE(n, p)
#endif

#define KNOWS_NO_MORE(p, n) (ALIVE(p) \
  && RECENCY(entry[node[p].last].change) <= RECENCY(entry[node[n].last].change))
#ifndef BROKEN_ALONE_WITHOUT_THE_LEARNER
#define LEARNER_AGREES(n) (LEARNERS_OF(n) == 0 || KNOWS_NO_MORE(NODES - 1, n))
#else
#define LEARNER_AGREES(n) true
#endif
#define MAY_GO_ALONE(n) (ALONE && lost != 0 && VOTERS_OF(n) == (BIT(n) | lost) \
  && HAS(committed, entry[node[n].last].change) && node[n].role != LEADER \
  && node[n].term < TERMS && entries <= ENTRIES && LEARNER_AGREES(n))

inline goAlone(n) {
  node[n].term++;
  append(n, BIT(n), LEARNERS_OF(n));
  follow(n, 0)
}

inline replicate(n, l) {
  follow(n, node[l].term);
  if
  :: HAS(entry[node[n].last].path, node[l].last) -> skip
  :: else -> node[n].last = node[l].last
  fi;
  node[n].bar = (RECENCY(node[n].last) >= node[n].bar -> 0 : node[n].bar);
#ifndef BROKEN_COUNTS_WHILE_ASKING
  if
  :: node[n].role != ASKING && node[l].support != 0 -> node[l].support = node[l].support | BIT(n)
  :: else
  fi
#else
  node[l].support = (node[l].support != 0 -> node[l].support | BIT(n) : 0)
#endif
}

inline commit(n) {
  e = node[n].last;
  assert((committed & entry[e].path) == committed || HAS(committed, e));
  committed = committed | entry[e].path;
  committedInOwnTerm = committedInOwnTerm | BIT(e);
  for (i : 1 .. TERMS) {
    assert(i <= node[n].term || electedWith[i] == 0 || HAS(entry[electedWith[i] - 1].path, e))
  }
  node[n].support = 0
}

inline restart(n, oldLast) {
  restarted = restarted | BIT(n);
  committedAtRestart[n] = committed;
  voteKept = voteKept && n != handoverFrom;
  handoverInFlight = handoverInFlight && n != handoverTo;
  node[n].role = ASKING;
  node[n].last = oldLast;
  node[n].term = entry[oldLast].term;
  node[n].support = 0
}

inline hear(n, peer) {
#ifndef BROKEN_ONE_ROUND_IS_ENOUGH
  if
  :: (node[peer].role == ASKING || node[peer].bar != 0) && !HAS(heard[n].recovering, peer) ->
     /* What it has forgotten may have reached the others after they answered. */
     heard[n].recovering = heard[n].recovering | BIT(peer);
     for (i : 0 .. NODES - 1) { heard[n].from[i] = 0 }
  :: else
  fi;
#endif
  heard[n].from[peer] = node[peer].last + 1;
  /* A tombstone keeps a membership, but no term. */
  node[n].term = (DROPPED(peer, node[peer].last) -> node[n].term : MAX(node[n].term, node[peer].term))
}

/* The operator's word comes at once; a later one only makes the answers later. */
inline lose(n) {
  lost = BIT(n);
#ifndef BROKEN_VOUCH_KEEPS_ANSWERS
  for (i : 0 .. OLD_DISKS * NODES - 1) { heard[i / NODES].from[i % NODES] = 0 }
#endif
  skip
}

inline consider(change) {
  counted = counted | entry[change].voters;
  needed = needed | entry[change].voters;
#ifndef BROKEN_LEARNERS_ARE_NOT_ASKED
  needed = needed | entry[change].learners
#endif
}

#define ANSWER(n, peer) ((peer) == (n) -> node[n].last : heard[n].from[peer] - 1)
#define HAS_ANSWERED(n, peer) ((peer) == (n) || (heard[n].from[peer] != 0 && ALIVE(peer)))

/* Does nothing unless everyone needed has answered. */
inline finishAsking(n) {
  settled = 0; needed = 0; counted = 0; answered = 0; best = node[n].last;
  for (i : 0 .. NODES - 1) {
    if
    :: HAS_ANSWERED(n, i) ->
       answered = answered | BIT(i);
       e = SETTLED(ANSWER(n, i));
#ifndef BROKEN_ASKS_OLD_MEMBERS
       settled = (RECENCY(e) > RECENCY(settled) -> e : settled)
#endif
    :: else
    fi
  }
  consider(settled);
  best = (RECENCY(settled) > RECENCY(best) -> settled : best);
#ifndef BROKEN_ASKS_OLD_MEMBERS
  for (i : 0 .. NODES - 1) {
    e = (HAS(answered, i) -> entry[ANSWER(n, i)].change : 0);
    if
    :: RECENCY(e) > RECENCY(settled) -> consider(e)
    :: else
    fi
  }
#endif
  if
#if defined(BROKEN_MAJORITY_IS_ENOUGH)
  :: MAJORITY(answered & ~BIT(n), needed) ->
#elif defined(BROKEN_VOUCH_ENDS_RECOVERY)
  :: (needed & answered) == needed || lost != 0 ->
#else
  :: (needed & (answered | lost)) == needed ->
#endif
     for (i : 0 .. NODES - 1) {
       e = (HAS(answered & counted, i) -> ANSWER(n, i) : 0);
       best = (STANDS(i, e) && RECENCY(e) > RECENCY(best) -> e : best)
     }
     for (i : 0 .. NODES - 1) { heard[n].from[i] = 0 }
#ifndef BROKEN_NO_BAR
     assert((entry[best].path & committedAtRestart[n]) == committedAtRestart[n]);
     node[n].bar = (best == node[n].last -> 0 : RECENCY(best));
#endif
     committedAtRestart[n] = 0;
     heard[n].recovering = 0;
     node[n].role = FOLLOWER
  :: else
  fi
}

#define MAY_RESTART (!ALONE && me < OLD_DISKS && !HAS(restarted, me))
/* By symmetry, the lost node is either the first leader that never restarts or one other. */
#define MAY_BE_LOST (lost == 0 && ((ALONE && me == 1) || (VOUCH && (me == OLD_DISKS || me == OLD_DISKS + 1))))
#define WITH_PEER(p) \
  :: d_step { p < NODES && p != me && MAY_VOTE(me, p) -> vote(me, p) } \
  :: d_step { p < NODES && p != me && node[p].role == LEADER \
       && HAS(VOTERS_OF(p) | LEARNERS_OF(p), me) && node[p].term >= node[me].term -> replicate(me, p) } \
  :: d_step { p < NODES && p != me && node[me].role == ASKING && heard[me].from[p] == 0 \
       && ALIVE(p) -> hear(me, p) } \
  :: d_step { p < NODES && p != me && MAY_HAND_OVER(me, p) -> handOver(me, p) } \
  :: d_step { p < NODES && MAY_REMOVE(me, p) -> append(me, VOTERS_OF(me) & ~BIT(p), LEARNERS_OF(me)) } \
  :: d_step { p <= ENTRIES && MAY_RESTART && HAS(entry[node[me].last].path, p) \
       -> restart(me, p) }

proctype replica(byte me) {
  end: do
  :: d_step { MAY_STAND(me) -> stand(me) }
  :: d_step { node[me].role == CANDIDATE && MAJORITY(node[me].support, VOTERS_OF(me)) -> lead(me) }
  :: d_step { MAY_APPEND(me) -> append(me, VOTERS_OF(me), LEARNERS_OF(me)) }
  :: d_step { MAY_CHANGE(me) && LEARNERS_OF(me) != 0 ->
       append(me, VOTERS_OF(me) | LEARNERS_OF(me), 0) }
  :: d_step { node[me].role == LEADER && MAJORITY(node[me].support, VOTERS_OF(me)) -> commit(me) }
  :: d_step { MAY_TAKE_OVER(me) -> takeOver(me) }
  :: d_step { MAY_GO_ALONE(me) -> goAlone(me) }
  :: atomic { MAY_BE_LOST -> d_step { lose(me) }; break }
  :: d_step { MAY_RESTART -> restart(me, 0); applySplit(me) }
  :: d_step { node[me].role == ASKING -> finishAsking(me); skip }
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
    fi;
    for (n : 0 .. NODES - 1) {
      d_step { applySplit(n) };
      run replica(n)
    }
  }
}
