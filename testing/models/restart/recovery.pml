/* A restart, and the questions that end it: with a seal, an operator's word, or neither. */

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
#ifndef BROKEN_PEERS_FORGET_THE_DISK
  damaged = damaged | ((DAMAGE == 1 || (DAMAGE == 2 && !HAS(entry[oldLast].path, told))) << n);
#endif
  unchanged = KEEPS_ITS_DISK(n) || (DAMAGE == 2 && oldLast == node[n].last);
  node[n].last = oldLast;
  node[n].term = (unchanged -> node[n].term : entry[oldLast].term);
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
#if SEAL || DAMAGE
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

#ifndef BROKEN_VOUCH_DOES_NOT_OUTWAIT_THE_SEAL
#define HAS_OUTWAITED_THE_SEAL (SEAL == 2 || sealExpired)
#else
#define HAS_OUTWAITED_THE_SEAL true
#endif

/* The operator is right that the disk is current, and wrong that the holder is lost. */
#define VOUCHED_PAST_THE_HOLDER(n) (SEAL >= 2 && (n) == 0 && runHasSeal && restarts == 1 \
  && (needed & ~answered) == (SEAL == 2 -> keepers : holderWasCutOff << sealHolder) \
  && QUORUM(answered, sealLast) && HAS_OUTWAITED_THE_SEAL)

inline cutOffHolder() {
  holderWasCutOff = true;
  sealHolder = HIGHEST(keepers)
}

inline expireSeal() {
  sealExpired = true;
#ifndef BROKEN_SEAL_DOES_NOT_EXPIRE
  keepers = 0
#endif
}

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
  sound = answered & heard[n].recovered;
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
     holderIsOwedAQuestion = SEAL == 2 && !sealReturned;
     findBest(n);
     assert((entry[best].path & committedAtRestart[n]) == committedAtRestart[n]);
     endAsking(n)
#endif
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
