/*
 * The comparison of histories (History, HistoryCheck). Three nodes run Raft, with unsynced writes,
 * power cuts and one change of voters. At some instant their disks are copied. With TRIAL=1 the
 * copies run apart; the originals go on in either case. Node 0 then comes back on its copy, and
 * compares it with each peer's log before it takes anything from that peer.
 *
 * Checked:
 * - A copy that has not run is never a rival, and dropping a tail loses no commit.
 * - A folder that has applied an entry of the trial is a rival of any peer that knows of a commit
 *   at that index.
 * - If any peer knows of one, nothing of the trial is committed and nothing real is lost.
 * - A follower never mistakes the other copy's entry for its leader's.
 *
 * Logs may have been compacted, so the comparison uses no terms. An election is one step.
 *
 * ENTRIES  the length of a log
 * TERMS    elections in each copy, those before the copy included
 * CHANGE   1 lets a leader remove node 2, in either copy
 */
#define NODES 3
#define NOBODY NODES
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define EVERYONE 7

/* An entry: its term, the signer in force, whether a trial made it, and whether it removes node 2. */
#define ENTRY(term, signer, removes) ((term) | ((signer) << 3) | (inTrial << 7) | ((removes) << 8))
#define TERM(e) ((e) & 7)
#define SIGNER(e) (((e) >> 3) & 15)
#define OF_TRIAL(e) (((e) >> 7) & 1)
#define REMOVES(e) ((e) >> 8)

typedef Node {
  short log[ENTRIES + 1];
  byte last, synced, committed, noted, start
};

/* What a power cut leaves of a node is its log through `synced`, and `noted` as its commit. */
Node node[NODES], original[NODES], folder;
short chosen[ENTRIES + 1], chosenAtCopy[ENTRIES + 1];
byte leader = NOBODY, term, leaderAtCopy, termAtCopy;
bool inTrial, copied, putBack, recovered = true, cut;

/* The peers that node 0 has compared with, and the members that it knows of. */
byte accepted = EVERYONE, rivals, members;

/* The first index at which the folder has an entry of the trial, and whether it applied that. */
byte fork;
bool applied, known;

hidden byte i, j, voters, count;
hidden short signer;

#define LAST_TERM(n) TERM(node[n].log[node[n].last])
#define IS_BEFORE(a, b) (LAST_TERM(a) < LAST_TERM(b) || (LAST_TERM(a) == LAST_TERM(b) && node[a].last < node[b].last))
#define TALK(a, b) (a == b || (a != 0 && b != 0) || HAS(accepted, a + b))
#define COUNTS(n) (n != 0 || recovered)
#define MIN(a, b) (a < b -> a : b)
#define DIFFER_AT(p, index) (SIGNER(node[0].log[index]) != SIGNER(node[p].log[index]))

inline findVoters(n) {
  voters = EVERYONE;
  for (i : 1 .. ENTRIES) {
    voters = (REMOVES(node[n].log[i]) -> 3 : voters)
  }
}

#define IS_QUORUM (count >= 2)

inline truncate(n, index) {
  for (j : 1 .. ENTRIES) {
    node[n].log[j] = (j > index -> 0 : node[n].log[j])
  }
  node[n].last = index;
  node[n].synced = MIN(node[n].synced, index)
}

inline append(removes) {
  node[leader].last++;
  node[leader].log[node[leader].last] = ENTRY(term, signer, removes)
}

inline commit(n, index) {
#ifndef BROKEN_A_SIGNATURES_COMMIT_IS_NOT_LOGGED
  /* A record of that entry reaches the disk only after this note. */
  if
  :: SIGNER(node[n].log[index]) != SIGNER(node[n].log[node[n].committed]) ->
     node[n].synced = node[n].last; node[n].noted = index
  :: else
  fi;
#endif
  node[n].committed = index;
  for (j : 1 .. index) {
    assert(chosen[j] == 0 || chosen[j] == node[n].log[j] || (fork > 0 && !known));
    assert(!(known && OF_TRIAL(node[n].log[j])));
    chosen[j] = node[n].log[j]
  }
  applied = applied || (inTrial && n == 0 && OF_TRIAL(node[n].log[index]))
}

inline elect(n) {
  findVoters(n);
  count = 0;
  for (i : 0 .. NODES - 1) {
    count = count + (HAS(voters, i) && COUNTS(i) && TALK(n, i) && !IS_BEFORE(n, i))
  }
  if
  :: IS_QUORUM && HAS(voters, n) ->
     term++;
     leader = n;
#ifdef BROKEN_A_NODE_SIGNS_ONLY_ONCE
     signer = 1 + n;
#else
     signer = 1 + n + NODES * node[n].start;
#endif
     for (i : 1 .. node[n].last) {
       if
       :: SIGNER(node[n].log[i]) == signer -> signer = SIGNER(node[n].log[node[n].last]); break
       :: else
       fi
     }
     append(0)
  :: else
  fi
}

#ifdef BROKEN_ENTRIES_MATCH_BY_TERM
#define MATCH(a, b) (TERM(a) == TERM(b))
#else
#define MATCH(a, b) (TERM(a) == TERM(b) && SIGNER(a) == SIGNER(b))
#endif

/* Sends the entry after the last that matches. One that contradicts a commit is refused. */
inline replicate(n) {
  i = MIN(node[n].last, node[leader].last);
  do
  :: !MATCH(node[n].log[i], node[leader].log[i]) -> i--
  :: else -> break
  od;
  for (j : 1 .. i) {
    assert(node[n].log[j] == node[leader].log[j])
  }
  if
  :: i >= node[n].committed && i < node[leader].last ->
     truncate(n, i);
     i++;
     node[n].last = i;
     node[n].log[i] = node[leader].log[i]
  :: else
  fi;
  i = MIN(i, node[leader].committed);
  if
  :: i > node[n].committed -> commit(n, i)
  :: else
  fi
}

inline advanceCommit(index) {
  findVoters(leader);
  count = 0;
  for (i : 0 .. NODES - 1) {
    count = count + (HAS(voters, i) && COUNTS(i) && TALK(leader, i) && node[i].synced >= index
                     && node[i].log[index] == node[leader].log[index])
  }
  if
  :: IS_QUORUM -> commit(leader, index)
  :: else
  fi
}

inline cutPower(n, number) {
  truncate(n, node[n].synced);
  node[n].committed = node[n].noted;
  node[n].start = number;
  leader = (leader == n -> NOBODY : leader)
}

inline copyNode(to, from) {
  for (j : 0 .. ENTRIES) {
    to.log[j] = from.log[j]
  }
  to.last = from.last; to.synced = from.synced; to.committed = from.committed;
  to.noted = from.noted; to.start = from.start
}

inline clearNode(it) {
  for (j : 0 .. ENTRIES) {
    it.log[j] = 0
  }
  it.last = 0; it.synced = 0; it.committed = 0; it.noted = 0; it.start = 0
}

inline copy() {
  for (i : 0 .. NODES - 1) {
    copyNode(original[i], node[i])
  }
  for (i : 0 .. ENTRIES) {
    chosenAtCopy[i] = chosen[i]
  }
  leaderAtCopy = leader; termAtCopy = term; copied = true; inTrial = true;
  for (i : 0 .. NODES - 1) {
    cutPower(i, 1)
  }
}

inline endTrial() {
  cutPower(0, 3);
  copyNode(folder, node[0]);
  for (i : 0 .. NODES - 1) {
    copyNode(node[i], original[i]);
    clearNode(original[i])
  }
  for (i : 0 .. ENTRIES) {
    chosen[i] = chosenAtCopy[i]; chosenAtCopy[i] = 0
  }
  leader = leaderAtCopy; term = termAtCopy; leaderAtCopy = 0; termAtCopy = 0; inTrial = false
}

inline putFolderBack() {
  copyNode(node[0], folder);
  clearNode(folder);
  leader = (leader == 0 -> NOBODY : leader);
  for (i : 1 .. ENTRIES) {
    fork = (fork == 0 && OF_TRIAL(node[0].log[i]) -> i : fork)
  }
  known = fork > 0 && (node[1].committed >= fork || node[2].committed >= fork);
  findVoters(0);
  members = voters; accepted = 1; recovered = false; putBack = true
}

#ifdef BROKEN_A_PEERS_TAIL_REFUTES
#define REFUTES(p, index) (index <= node[p].last && DIFFER_AT(p, index))
#else
#define REFUTES(p, index) (index <= node[p].committed && DIFFER_AT(p, index))
#endif

inline compare(p) {
#if defined(BROKEN_UNCOMMITTED_ENTRIES_ARE_COMPARED)
  i = MIN(node[0].last, node[p].last);
#elif defined(BROKEN_ONLY_THE_PEER_JUDGES)
  i = (node[0].committed <= node[p].committed -> node[0].committed : 0);
#else
  i = MIN(node[0].committed, node[p].committed);
#endif
  if
  :: DIFFER_AT(p, i) -> assert(TRIAL); rivals = rivals | BIT(p)
  :: else ->
     assert(!(applied && fork > 0 && node[p].committed >= fork));
     accepted = accepted | BIT(p);
#ifndef BROKEN_A_REFUTED_TAIL_IS_KEPT
     for (i : node[0].committed + 1 .. node[0].last) {
       if
       :: SIGNER(node[0].log[i]) != SIGNER(node[0].log[i - 1]) && REFUTES(p, i) ->
          assert(chosen[i] != node[0].log[i]);
          truncate(0, i - 1);
          break
       :: else
       fi
     }
#endif
     findVoters(p);
     members = members | voters
  fi
}

/* The restart rule, which restart.pml checks in detail. It also takes on the highest term. */
#define MAY_RECOVER ((members & ~accepted) == 0 && (!HAS(members, 1) || !IS_BEFORE(0, 1)) && (!HAS(members, 2) || !IS_BEFORE(0, 2)))
#define RUNS (!inTrial || TRIAL)
#define HAS_ROOM(n) (node[n].last < ENTRIES)
#define FOLLOWS(n) (leader != NOBODY && leader != n && TALK(leader, n) && LAST_TERM(n) <= term)
#define UNCOMMITTED(index) (leader != NOBODY && index > node[leader].committed && TERM(node[leader].log[index]) == term)

#define STEPS_OF(n) \
  :: d_step { RUNS && term < TERMS && HAS_ROOM(n) && COUNTS(n) -> elect(n) } \
  :: d_step { RUNS && FOLLOWS(n) -> replicate(n) } \
  :: d_step { RUNS -> node[n].synced = node[n].last; node[n].noted = node[n].committed }

active proctype cluster() {
end:
  do
  STEPS_OF(0)
  STEPS_OF(1)
  STEPS_OF(2)
  :: d_step { RUNS && leader != NOBODY && HAS_ROOM(leader) ->
       signer = SIGNER(node[leader].log[node[leader].last]); append(0) }
  :: d_step { CHANGE && RUNS && leader < 2 && HAS_ROOM(leader) && node[leader].committed == node[leader].last ->
       signer = SIGNER(node[leader].log[node[leader].last]); append(1) }
  :: d_step { RUNS && UNCOMMITTED(1) -> advanceCommit(1) }
  :: d_step { RUNS && UNCOMMITTED(2) -> advanceCommit(2) }
#if ENTRIES > 2
  :: d_step { RUNS && UNCOMMITTED(3) -> advanceCommit(3) }
#endif
  :: d_step { !copied -> copy(); skip }
  :: d_step { inTrial -> endTrial() }
  :: d_step { copied && !inTrial && !putBack && !cut ->
       cut = true; for (i : 0 .. NODES - 1) { cutPower(i, 2) }; skip }
  :: d_step { copied && !inTrial && !putBack -> putFolderBack() }
  :: d_step { !HAS(accepted | rivals, 1) -> compare(1) }
  :: d_step { !HAS(accepted | rivals, 2) -> compare(2) }
  :: d_step { !recovered && MAY_RECOVER ->
       recovered = true;
       if
       :: LAST_TERM(0) > term -> term = LAST_TERM(0); leader = NOBODY
       :: else
       fi }
  od
}
