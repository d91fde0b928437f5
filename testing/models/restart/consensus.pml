/* Elections, handovers, changes of membership, and commits. */

/* A granted claim is used only in the term in which it was made. */
#ifndef BROKEN_CLAIM_OUTLIVES_ITS_TERM
#define CLAIMS_AFTER(n, newTerm) ((newTerm) > node[n].term -> granted & ~BIT(n) : granted)
#else
#define CLAIMS_AFTER(n, newTerm) granted
#endif

inline follow(n, newTerm) {
  granted = CLAIMS_AFTER(n, newTerm);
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
  granted = CLAIMS_AFTER(n, inTerm);
  node[n].term = inTerm;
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
  sync(n);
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
#define HAS_THE_LOG(p, n) (node[p].last == node[n].last && SYNCED(p) == node[n].last)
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
  node[n].support = (CRASHES -> UNCOUNTED : BIT(n));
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
#ifndef BROKEN_PROMISE_ENDS_WITH_A_TERM
#define TERM_SHOWN(n) entry[LAST_COMMIT(node[n].last)].term
#else
#define TERM_SHOWN(n) node[n].term
#endif
#ifndef BROKEN_ALONE_WITHOUT_THE_DIRECTORY
#define IS_UNCONTESTED(n) (((claimant & ~BIT(n)) == 0 && !HAS(unlisted, n)) \
  || (ALONE == 3 && TERM_SHOWN(n) > claimTerm))
#else
#define IS_UNCONTESTED(n) true
#endif
#define MAY_CLAIM(n) (ALONE >= 2 && node[n].role != LEADER && IS_UNCONTESTED(n))

inline claim(n) {
  claimTerm = (claimant == BIT(n) -> MAX(claimTerm, node[n].term) : node[n].term);
  claimant = BIT(n);
  granted = granted | BIT(n)
}

/* A leader that serves tells the directory of its term and voters. */
#define MAY_PUBLISH(n) (ALONE == 2 && node[n].role == LEADER && entry[node[n].last].term == node[n].term \
  && HAS(committed, node[n].last))

inline publish(n) {
  claimant = (node[n].term > claimTerm -> 0 : claimant);
#ifndef BROKEN_CLAIM_IGNORES_THE_LISTED_VOTERS
  unlisted = unlisted | (3 & ~VOTERS_OF(n))
#endif
}

#define HAS_THE_WORD(n) (ALONE >= 2 -> HAS(granted, n) && VOTERS_OF(n) == 3 \
  : ALONE && lost != 0 && VOTERS_OF(n) == (BIT(n) | lost))
#define MAY_GO_ALONE(n) (HAS_THE_WORD(n) \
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
#ifndef BROKEN_PROMISE_BEFORE_THE_SYNC
  sync(n);
#endif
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
  ownCommit[n] = (SYNCED(n) == e -> 0 : e);
  committedInOwnTerm = committedInOwnTerm | BIT(e);
  for (i : 1 .. TERMS) {
    assert(i <= node[n].term || electedWith[i] == 0 || HAS(entry[electedWith[i] - 1].path, e))
  }
  node[n].support = 0
}
