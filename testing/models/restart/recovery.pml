/* A restart, and the questions that end it: with a boot note, an operator's word, or neither. */

inline forgetAnswers(n) {
  for (i : 0 .. NODES - 1) { heard[n].from[i] = 0 }
  heard[n].recovering = 0;
  heard[n].recovered = 0
}

/* What only the process knew. Whoever asks it next hears a new run. */
inline endRun(n) {
  voteKept = voteKept && n != handoverFrom;
#ifndef BROKEN_SUCCESSION_NAMES_NO_RUN
  handoverInFlight = handoverInFlight && n != handoverTo;
#endif
  node[n].support = 0;
  node[n].bar = 0;
  ownCommit[n] = 0;
  resumed = resumed & ~BIT(n);
  for (i : 0 .. OLD_DISKS - 1) { heard[i].recovering = heard[i].recovering & ~BIT(n) }
  skip
}

inline restart(n, oldLast) {
  restarted = restarted | BIT(n);
  committedAtRestart[n] = committed;
  endRun(n);
  node[n].role = ASKING;
#ifndef BROKEN_PEERS_FORGET_THE_DISK
  damaged = damaged | ((DAMAGE == 1 || (DAMAGE == 2 && !HAS(entry[oldLast].path, told))) << n);
#endif
  unchanged = KEEPS_ITS_DISK(n) || (DAMAGE == 2 && oldLast == node[n].last);
  node[n].last = oldLast;
  node[n].term = (unchanged -> node[n].term : entry[oldLast].term);
  forgetAnswers(n);
#ifndef BROKEN_MARK_OUTLIVES_ITS_LINEAGE
  disk[n].recovered = false;
#endif
  sync(n);
#ifdef BROKEN_NOTE_IS_COPIED_WITH_THE_DISK
  node[n].role = FOLLOWER
#endif
}

inline crash(n) {
  crashes++;
#ifdef BROKEN_NOTE_FOLLOWS_THE_PROMISE
  disk[n].term = noted[n].term;
  disk[n].last = noted[n].last;
#endif
#ifdef BROKEN_RESUMED_LEADER_LEADS_ON
  unchanged = node[n].role == LEADER;
#else
  unchanged = false;
#endif
#ifdef BROKEN_MARK_BEFORE_THE_BEST_LOG
  disk[n].recovered = disk[n].recovered || (node[n].role != ASKING && disk[n].term == node[n].term);
#endif
  endRun(n);
  node[n].term = disk[n].term;
  node[n].last = disk[n].last;
  if
  :: disk[n].recovered -> node[n].role = (unchanged -> LEADER : FOLLOWER); resumed = resumed | BIT(n)
  :: else -> node[n].role = ASKING; forgetAnswers(n)
  fi
}

/* A resumed leader may have committed an entry that it had not synced itself. */
#ifndef BROKEN_RESUMED_RUN_IS_NOT_REPORTED
#define MAY_HAVE_FORGOTTEN(n) (!HAS_RECOVERED(n) || HAS(resumed, n))
#else
#define MAY_HAVE_FORGOTTEN(n) (!HAS_RECOVERED(n))
#endif

inline hear(n, peer) {
#ifndef BROKEN_ONE_ROUND_IS_ENOUGH
  if
  :: MAY_HAVE_FORGOTTEN(peer) && !HAS(heard[n].recovering, peer) ->
     /* What it has forgotten may have reached the others after they answered. */
     heard[n].recovering = heard[n].recovering | BIT(peer);
     for (i : 0 .. NODES - 1) { heard[n].from[i] = 0 }
  :: else
  fi;
#endif
#ifndef BROKEN_LEADER_ANSWERS_BEFORE_ITS_SYNC
  if
  :: node[peer].role == LEADER -> sync(peer)
  :: else
  fi;
#endif
  heard[n].from[peer] = REPORTED(peer) + 1;
#if DAMAGE
  heard[n].recovered = (HAS_RECOVERED(peer)
    -> heard[n].recovered | BIT(peer) : heard[n].recovered & ~BIT(peer));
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

/* Only disks that have restarted recover, so with DAMAGE=1 those that have recovered are sound. */
#if defined(BROKEN_DAMAGED_QUORUM_GOES_ON)
#define OTHERS_REMEMBER(n) true
#elif defined(BROKEN_VOUCH_BESIDE_DAMAGE)
#define OTHERS_REMEMBER(n) (lost != 0 || !QUORUM(~sound, settled))
#else
#define OTHERS_REMEMBER(n) (lost != 0 -> MAJORITY(sound, entry[settled].voters) : !QUORUM(~sound, settled))
#endif

/* A member that is only slow is still awaited. */
#ifndef BROKEN_VOUCH_GIVES_UP_ON_A_SLOW_NODE
#define GIVEN_UP lost
#else
#define GIVEN_UP (lost | (lost << 1))
#endif

inline findBest(n) {
  for (i : 0 .. NODES - 1) {
    e = (HAS(answered & counted, i) -> ANSWER(n, i) : 0);
    best = (STANDS(i, e) && RECENCY(e) > RECENCY(best) -> e : best);
#if LEARNER_KNOWS && !defined(BROKEN_LEARNERS_COMMITS_ARE_IGNORED)
    e = (HAS(answered, i) -> ANSWER(n, i) : 0);
    e = LAST_COMMIT(e);
    best = (RECENCY(e) > RECENCY(best) -> e : best)
#endif
  }
  skip
}

inline endAsking(n) {
  forgetAnswers(n);
  committedAtRestart[n] = (MAY_ASK_AGAIN(n) -> committedAtRestart[n] : 0);
  node[n].role = FOLLOWER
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
  sound = answered & heard[n].recovered;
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
  :: (needed & (answered | GIVEN_UP)) == needed && (!HAS(damaged, n) || OTHERS_REMEMBER(n)) ->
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
