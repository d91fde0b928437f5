/* The entries, the replicas, and what the checks remember. */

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

/* The disks known to have lost something, and the last commit that node 0 has told its peers of. */
byte damaged, told;
#define HIGHEST(set) ((set) >= 8 -> 3 : ((set) >= 4 -> 2 : ((set) >= 2 -> 1 : 0)))
#define LAST_COMMIT(e) HIGHEST(entry[e].path & committed)

/* The arbiter's part in going on alone, and the voters whose claims it has granted. */
byte claimant, claimTerm, unlisted, granted;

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

hidden byte i, e, settled, needed, counted, answered, sound, best, unchanged;
