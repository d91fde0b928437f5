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
 *
 * SWAP: a learner may be promoted in joint consensus with the voter that it replaces.
 * SEAL: node 0 may stop cleanly once and restart twice, each time from the sealed disk or any other.
 * With SEAL=2 an operator may also vouch for its first restart while the seal's holder is away.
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
#ifndef SEAL
#define SEAL 0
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
  byte learners;
  byte swapping
};
Entry entry[ENTRIES + 1];
byte entries = 1;
byte committed = 1;
byte committedInOwnTerm = 1;  /* the rest were committed by a later entry, in its term */
#define RECENCY(e) (entry[e].term * 8 + (e))
#ifndef BROKEN_SWAP_NEEDS_ONE_MAJORITY
#define STAYING(e) (entry[e].voters & ~entry[e].swapping)
#else
#define STAYING(e) entry[e].voters
#endif
#define QUORUM(set, e) (MAJORITY(set, entry[e].voters) \
  || (entry[e].swapping != 0 && 2 * SIZE((set) & STAYING(e)) >= SIZE(entry[e].voters)))
#define SETTLED(e) (HAS(committed, entry[e].change) -> entry[e].change : entry[e].previous)
#define STANDS(n, e) HAS(entry[e].voters, n)
#define DROPPED(n, e) (!HAS(entry[SETTLED(e)].voters | entry[SETTLED(e)].learners, n))

mtype = { ASKING, FOLLOWER, CANDIDATE, LEADER, STOPPED };
typedef Replica {
  mtype role;
  byte term;     /* it votes only in a later term, so this also stands for its vote */
  byte last;
  byte support;  /* a candidate's votes, or the copies of a leader's last entry */
  byte bar       /* the recency of the best log heard of, until its own is as recent */
};
Replica node[NODES];

/* Only nodes below OLD_DISKS restart. An answer is the sender's last entry plus one. */
typedef Answers { byte from[NODES]; byte recovering; byte recovered };
Answers heard[OLD_DISKS];
byte restarted;
byte committedAtRestart[OLD_DISKS];

byte firstLeader;
byte electedWith[TERMS + 1];  /* the log of each term's leader when elected, plus one */

/* One handover in a run. Its sender keeps its vote in that term for the successor, until it restarts. */
byte handoverTerm, handoverFrom, handoverTo;
bool handoverInFlight, voteKept;
bool earlierRelease = EARLIER;
#define NEXT_ELECTION(t) (((t) / STRIDE + 1) * STRIDE)
#ifndef BROKEN_STANDS_BETWEEN_ELECTIONS
#define STANDS_FOR(n) (earlierRelease -> node[n].term + 1 : NEXT_ELECTION(node[n].term))
#else
#define STANDS_FOR(n) (node[n].term + 1)
#endif

/* The seal: what node 0's disk held when it stopped, and who still keeps the value. */
bool sealed, depositInFlight, runHasSeal, sealReturned, holderIsOwedAQuestion;
byte sealLast, sealTerm, sealHolder, keepers, restarts;

/* A lost node takes no step and answers nothing, but its last requests may still arrive. */
byte lost;
#define ALIVE(n) (!HAS(lost, n))
#define MAY_ASK_AGAIN(n) (VOUCH == 2 && node[n].bar != 0)
#define ASKS(n) (node[n].role == ASKING || (MAY_ASK_AGAIN(n) && lost != 0))
#ifndef BROKEN_VOUCH_BESIDE_TWO_OLD_DISKS
#define KEEPS_ITS_DISK(n) (VOUCH == 2 && (n) == 0)
#else
#define KEEPS_ITS_DISK(n) false
#endif

hidden byte i, e, settled, needed, counted, answered, best, unchanged;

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

#define MAY_LEAD(n) (TAKES_PART(n) && node[n].role != LEADER && node[n].bar == 0 \
  && STANDS(n, node[n].last))
#define MAY_STAND(n) (MAY_LEAD(n) && STANDS_FOR(n) <= TERMS)

inline stand(n, inTerm) {
  node[n].term = inTerm;
  node[n].role = CANDIDATE;
  node[n].support = BIT(n)
}

#define MAY_VOTE(n, c) (node[c].role == CANDIDATE && TAKES_PART(n) \
  && (node[c].term > node[n].term || KEPT_FOR(n, c)) \
  && RECENCY(node[c].last) >= MAX(RECENCY(node[n].last), node[n].bar))
#define KEPT_FOR(n, c) (voteKept && (n) == handoverFrom && (c) == handoverTo \
  && node[n].term == handoverTerm && node[c].term == handoverTerm)
#define TAKES_PART(n) (node[n].role != ASKING && node[n].role != STOPPED)
#define RUNS(n) (node[n].role != STOPPED)

inline vote(n, c) {
  follow(n, node[c].term);
  node[c].support = node[c].support | BIT(n)
}

/* A restart ends whatever the earlier release was standing for. */
inline upgrade() {
  earlierRelease = false;
  for (i : 0 .. NODES - 1) {
    if
    :: node[i].role == CANDIDATE -> follow(i, 0)
    :: else
    fi
  }
  skip
}

#ifndef BROKEN_SUCCESSOR_LACKS_THE_LOG
#define HAS_THE_LOG(p, n) (node[p].last == node[n].last)
#else
#define HAS_THE_LOG(p, n) true
#endif
#define IN_TERM(p, n) ((p) < NODES -> (TAKES_PART((p) % NODES) && node[(p) % NODES].term == node[n].term) << (p) : 0)
#if EARLIER && !defined(BROKEN_SUCCESSION_PROBES_NO_QUORUM)
#define PROBED(n) QUORUM(IN_TERM(0, n) | IN_TERM(1, n) | IN_TERM(2, n) | IN_TERM(3, n) | IN_TERM(4, n), node[n].last)
#else
#define PROBED(n) true
#endif

#define MAY_HAND_OVER(n, p) (HANDOVER && handoverTerm == 0 && node[n].role == LEADER \
  && node[n].term < TERMS && HAS(committed, node[n].last) && HAS_THE_LOG(p, n) \
  && TAKES_PART(p) && STANDS(p, node[n].last) && !earlierRelease && PROBED(n))

inline handOver(n, p) {
  handoverTerm = node[n].term + 1;
  handoverFrom = n;
  handoverTo = p;
  handoverInFlight = true;
  voteKept = true;
  follow(n, handoverTerm)
}

#define MAY_TAKE_OVER(n) (handoverInFlight && (n) == handoverTo && MAY_LEAD(n) \
  && node[n].term < handoverTerm)

inline takeOver(n) {
#ifndef BROKEN_SUCCESSION_NAMES_NO_RUN
  handoverInFlight = false;
#endif
  stand(n, handoverTerm);
  if
  :: handoverTerm % STRIDE != 0 -> lead(n)
  :: else
  fi;
#ifdef BROKEN_HANDOVER_IS_A_VOTE
  node[n].support = node[n].support | BIT(handoverFrom)
#endif
}

#define SAME_MEMBERS(a, b) (entry[a].voters == entry[b].voters && entry[a].swapping == entry[b].swapping)

inline append(n, newVoters, newLearners, newSwapping) {
  e = node[n].last;
  entry[entries].term = node[n].term;
  entry[entries].path = entry[e].path | BIT(entries);
  entry[entries].voters = newVoters;
  entry[entries].learners = newLearners;
  entry[entries].swapping = newSwapping;
  entry[entries].change = (SAME_MEMBERS(entries, e) -> entry[e].change : entries);
  entry[entries].previous = (SAME_MEMBERS(entries, e) -> entry[e].previous : entry[e].change);
  node[n].last = entries;
  node[n].support = BIT(n);
  entries++
}

#define VOTERS_OF(n) entry[node[n].last].voters
#define LEARNERS_OF(n) entry[node[n].last].learners
#define SWAPPING_OF(n) entry[node[n].last].swapping
#define MAY_APPEND(n) (node[n].role == LEADER && entries <= ENTRIES)
#define MAY_CHANGE(n) (CHANGES && MAY_APPEND(n) && HAS(committed, entry[node[n].last].change) \
  && entry[node[n].last].term == node[n].term && HAS(committed, node[n].last))

#define CAN_SPARE(n, p) (MAY_CHANGE(n) && HAS(VOTERS_OF(n), p) && SIZE(VOTERS_OF(n)) > FEWEST)
#ifndef BROKEN_LEADER_REMOVES_ITSELF
#define MAY_REMOVE(n, p) (CAN_SPARE(n, p) && (p) != (n))
#else
#define MAY_REMOVE(n, p) CAN_SPARE(n, p)
#endif

#define MAY_SWAP(n, p) (SWAP && MAY_CHANGE(n) && LEARNERS_OF(n) != 0 && HAS(VOTERS_OF(n), p) \
  && SIZE(VOTERS_OF(n)) % 2 == 1)
/* To remove any voter but those two, the swap is ended first. */
#ifndef BROKEN_SWAP_LETS_ANY_VOTER_GO
#define WITHOUT(n, p) (SWAPPING_OF(n) == 0 || HAS(SWAPPING_OF(n), p) -> VOTERS_OF(n) & ~BIT(p) : VOTERS_OF(n))
#else
#define WITHOUT(n, p) (VOTERS_OF(n) & ~BIT(p))
#endif

inline remove(n, p) {
  needed = WITHOUT(n, p);
  append(n, needed, LEARNERS_OF(n), 0)
}

#define KNOWS_NO_MORE(p, n) (ALIVE(p) \
  && RECENCY(entry[node[p].last].change) <= RECENCY(entry[node[n].last].change))
#ifndef BROKEN_ALONE_WITHOUT_THE_LEARNER
#define LEARNER_AGREES(n) (LEARNERS_OF(n) == 0 || KNOWS_NO_MORE(NODES - 1, n))
#else
#define LEARNER_AGREES(n) true
#endif
/* Node 1 is the one that is lost, so of three voters this is the one that was removed. */
#define FORMER(n) (VOTERS == 3 && (n) < 3 -> 2 - (n) : (n))
#ifndef BROKEN_ALONE_WITHOUT_THE_FORMER_VOTER
#define FORMER_AGREES(n) (RECENCY(node[FORMER(n)].last) <= RECENCY(node[n].last))
#else
#define FORMER_AGREES(n) true
#endif
#ifndef BROKEN_ALONE_IN_ITS_NEXT_TERM
#define TERM_HEARD(n) MAX(node[n].term, node[FORMER(n)].term)
#else
#define TERM_HEARD(n) node[n].term
#endif
#define MAY_GO_ALONE(n) (ALONE && lost != 0 && VOTERS_OF(n) == (BIT(n) | lost) \
  && (HAS(committed, entry[node[n].last].change) \
    || (VOTERS == 3 && entry[node[n].last].previous == 0 && FORMER_AGREES(n))) \
  && node[n].role != LEADER && NEXT_ELECTION(TERM_HEARD(n)) <= TERMS && entries <= ENTRIES && LEARNER_AGREES(n))

inline goAlone(n) {
  node[n].term = NEXT_ELECTION(TERM_HEARD(n));
  append(n, BIT(n), LEARNERS_OF(n), 0);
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

inline forgetAnswers(n) {
  for (i : 0 .. NODES - 1) { heard[n].from[i] = 0 }
  heard[n].recovering = 0;
  heard[n].recovered = 0
}

inline restart(n, oldLast) {
  restarted = restarted | BIT(n);
  committedAtRestart[n] = committed;
  voteKept = voteKept && n != handoverFrom;
#ifndef BROKEN_SUCCESSION_NAMES_NO_RUN
  handoverInFlight = handoverInFlight && n != handoverTo;
#endif
  node[n].role = ASKING;
  node[n].last = oldLast;
  node[n].term = (KEEPS_ITS_DISK(n) -> node[n].term : entry[oldLast].term);
  node[n].support = 0;
  node[n].bar = 0;
  forgetAnswers(n);
  keepers = keepers & ~BIT(n);
  restarts = restarts + (SEAL && n == 0);
  runHasSeal = runHasSeal && n != 0;
  sealReturned = sealReturned && n != 0
}

#define MAY_SEAL(n, p) (SEAL && (n) == 0 && !sealed && restarts == 0 && STANDS(n, node[n].last) \
  && HAS(committed, entry[node[n].last].change) && STANDS(p, node[n].last))

/* The holder draws the value before the disk has it, so both are one step. */
inline stopCleanly(n, holder) {
  sealed = true;
  sealLast = node[n].last;
  sealTerm = node[n].term;
  node[n].role = STOPPED;
  node[n].support = 0;
#if defined(BROKEN_SEAL_HAS_TWO_HOLDERS)
  keepers = VOTERS_OF(n) & ~BIT(n)
#elif defined(BROKEN_SEAL_IS_SENT_TO_THE_HOLDER)
  depositInFlight = true;
  sealHolder = holder
#else
  keepers = BIT(holder)
#endif
}

inline restartSealed(n) {
  restart(n, sealLast);
  node[n].term = sealTerm;
  runHasSeal = true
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
#if SEAL
#ifndef BROKEN_SEAL_TRUSTS_ANY_WITNESS
  heard[n].recovered = (node[peer].role == ASKING || node[peer].bar != 0
    -> heard[n].recovered & ~BIT(peer) : heard[n].recovered | BIT(peer));
#else
  heard[n].recovered = heard[n].recovered | BIT(peer);
#endif
  sealReturned = sealReturned || (n == 0 && runHasSeal && HAS(keepers, peer));
#ifndef BROKEN_SEAL_IS_NOT_SPENT
  keepers = (n == 0 -> keepers & ~BIT(peer) : keepers);
#endif
#endif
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

#if defined(BROKEN_SEAL_OUTLIVES_A_CHANGE)
#define WITNESSED(n) QUORUM((answered & heard[n].recovered) | BIT(n), sealLast)
#elif defined(BROKEN_SEAL_NEEDS_NO_QUORUM)
#define WITNESSED(n) unchanged
#else
#define WITNESSED(n) (unchanged && QUORUM((answered & heard[n].recovered) | BIT(n), sealLast))
#endif
#define PROVEN_BY_SEAL(n) ((n) == 0 && sealReturned && WITNESSED(n))

/* The operator is right that the disk is current, and wrong that the holder is lost. */
#define VOUCHED_PAST_THE_HOLDER(n) (SEAL == 2 && (n) == 0 && runHasSeal && restarts == 1 \
  && (needed & ~answered) == keepers && QUORUM(answered, sealLast))

inline findBest(n) {
  for (i : 0 .. NODES - 1) {
    e = (HAS(answered & counted, i) -> ANSWER(n, i) : 0);
    best = (STANDS(i, e) && RECENCY(e) > RECENCY(best) -> e : best)
  }
  skip
}

inline endAsking(n) {
  forgetAnswers(n);
  committedAtRestart[n] = (MAY_ASK_AGAIN(n) -> committedAtRestart[n] : 0);
  runHasSeal = runHasSeal && n != 0;
  sealReturned = sealReturned && n != 0;
  node[n].role = FOLLOWER
}

/* An old disk beside a node that is taken for lost is no minority, so this comes before a restart. */
inline askSkippedHolder() {
#ifndef BROKEN_SKIPPED_HOLDER_IS_NOT_ASKED
  keepers = 0;
#endif
  holderIsOwedAQuestion = false
}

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
  unchanged = settled == entry[sealLast].change;
  best = (RECENCY(settled) > RECENCY(best) -> settled : best);
#ifndef BROKEN_ASKS_OLD_MEMBERS
  for (i : 0 .. NODES - 1) {
    e = (HAS(answered, i) -> entry[ANSWER(n, i)].change : 0);
    if
    :: RECENCY(e) > RECENCY(settled) -> consider(e); unchanged = false
    :: else
    fi
  }
#endif
  if
#if SEAL
  :: (needed & answered) != needed && (PROVEN_BY_SEAL(n) || VOUCHED_PAST_THE_HOLDER(n)) ->
     holderIsOwedAQuestion = !sealReturned;
     findBest(n);
     assert((entry[best].path & committedAtRestart[n]) == committedAtRestart[n]);
     endAsking(n)
#endif
#if defined(BROKEN_MAJORITY_IS_ENOUGH)
  :: MAJORITY(answered & ~BIT(n), needed) ->
#elif defined(BROKEN_VOUCH_ENDS_RECOVERY)
  :: (needed & answered) == needed || lost != 0 ->
#else
  :: (needed & (answered | lost)) == needed ->
#endif
     findBest(n);
#ifndef BROKEN_NO_BAR
     assert((entry[best].path & committedAtRestart[n]) == committedAtRestart[n]);
     node[n].bar = (best == node[n].last -> 0 : RECENCY(best));
#endif
     endAsking(n)
  :: else
  fi
}

#define MAY_RESTART (SEAL && me == 0 -> sealed && restarts < 2 && !holderIsOwedAQuestion \
  : !ALONE && me < OLD_DISKS && !HAS(restarted, me))
/* By symmetry, the lost node is either the first leader that never restarts or one other. */
#define MAY_BE_LOST (lost == 0 && ((ALONE && me == 1) || (VOUCH && (me == OLD_DISKS || me == OLD_DISKS + 1))))
#define WITH_PEER(p) \
  :: d_step { p < NODES && p != me && MAY_VOTE(me, p) -> vote(me, p) } \
  :: d_step { p < NODES && p != me && node[p].role == LEADER && RUNS(me) \
       && HAS(VOTERS_OF(p) | LEARNERS_OF(p), me) && node[p].term >= node[me].term -> replicate(me, p) } \
  :: d_step { p < NODES && p != me && ASKS(me) && heard[me].from[p] == 0 \
       && ALIVE(p) && RUNS(p) -> hear(me, p) } \
  :: d_step { p < NODES && p != me && MAY_HAND_OVER(me, p) -> handOver(me, p) } \
  :: d_step { p < NODES && MAY_REMOVE(me, p) -> remove(me, p) } \
  :: d_step { p < NODES && MAY_SWAP(me, p) \
       -> append(me, VOTERS_OF(me) | LEARNERS_OF(me), 0, LEARNERS_OF(me) | BIT(p)) } \
  :: d_step { p < NODES && p != me && MAY_SEAL(me, p) -> stopCleanly(me, p) } \
  :: d_step { p <= ENTRIES && MAY_RESTART && HAS(entry[node[me].last].path, p) \
       && (!KEEPS_ITS_DISK(me) || p == node[me].last) -> restart(me, p) }

proctype replica(byte me) {
  end: do
  :: d_step { MAY_STAND(me) -> e = STANDS_FOR(me); stand(me, e) }
  :: d_step { node[me].role == CANDIDATE && QUORUM(node[me].support, node[me].last) -> lead(me) }
  :: d_step { MAY_APPEND(me) -> append(me, VOTERS_OF(me), LEARNERS_OF(me), SWAPPING_OF(me)) }
  :: d_step { MAY_CHANGE(me) && LEARNERS_OF(me) != 0 ->
       append(me, VOTERS_OF(me) | LEARNERS_OF(me), 0, 0) }
  :: d_step { node[me].role == LEADER && QUORUM(node[me].support, node[me].last) -> commit(me) }
  :: d_step { MAY_TAKE_OVER(me) -> takeOver(me) }
  :: d_step { me == 0 && earlierRelease -> upgrade() }
  :: d_step { MAY_GO_ALONE(me) -> goAlone(me) }
  :: atomic { MAY_BE_LOST -> d_step { lose(me) }; break }
  :: d_step { MAY_RESTART && !KEEPS_ITS_DISK(me) -> restart(me, 0); applySplit(me) }
  :: d_step { SEAL && me == 0 && MAY_RESTART -> restartSealed(me) }
  :: d_step { me == 0 && depositInFlight -> keepers = BIT(sealHolder); depositInFlight = false }
  :: d_step { me == 0 && holderIsOwedAQuestion -> askSkippedHolder() }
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
      d_step { applySplit(n) };
      run replica(n)
    }
  }
}
