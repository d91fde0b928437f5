/*
 * Lives (LifeOrder, OwnLife, LoggedLives). Several processes run as one voter, on copies of its
 * folder. All have one address, so any of them may get any frame, and none ever has to stop. A
 * process that is paused and one that resumes by its boot note are the same here.
 *
 * The other voters are peers 0 and 1, and peer 2 may replace peer 1. They write first and sync
 * later. One may crash and resume, or reboot. It may also come back on an old disk, though not while
 * the voter is asking, since two old disks at once are beyond the promises.
 *
 * Checked: a process commits only if it knows of all that the voter has ever committed, and a peer
 * ends its recovery only with all that it has acknowledged.
 */

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define VOTER 3 /* its bit among those that a peer has heard */

mtype = { unborn, asking, counts };

typedef Process { mtype state = unborn; byte life; byte knows; byte heard; byte members; bool sawRestart };
typedef Peer {
  byte life;    /* the voter's latest, in memory */
  byte synced;  /* and on its disk */
  byte has;     /* synced entries */
  byte pending; /* an entry that is not yet synced */
  byte sender;
  byte owed;    /* what it has acknowledged; not state of its own */
  bool isAsking;
  bool sawRestart; /* it lists the life that a stuck peer has begun */
  byte heard
};
Process process[PROCESSES];
Peer peer[3];
byte members = 3, committed, entries, crashes, reboots, oldDisks, overtakes;

/* A life is a start and a random number, for which the process's own stands. */
#define LIFE(start, p) ((start) * 4 + (p))
#define SERVES(q) (HAS(members, q) && !peer[q].isAsking)
#define ANY_PROCESS_ASKS (process[1].state == asking || process[PROCESSES - 1].state == asking)
#define HAS_FORGOTTEN(q) ((peer[q].owed & ~peer[q].has) != 0)
#define ANY_PEER_HAS_FORGOTTEN (HAS_FORGOTTEN(0) || HAS_FORGOTTEN(1) || HAS_FORGOTTEN(2))

/* A peer that cannot write answers all the same, and withholds its boot note until it has. */
#ifdef STUCK
#define IS_STUCK(q) ((q) == 0)
#else
#define IS_STUCK(q) false
#endif

#ifndef BROKEN_LAST_CLAIM_WINS
#define LATER(known, told) MAX(known, told)
#else
#define LATER(known, told) (told)
#endif
#ifndef BROKEN_ANSWERS_BEFORE_THE_SYNC
#define HEARS(q, p) (peer[q].life == process[p].life && (peer[q].synced == peer[q].life || IS_STUCK(q)))
#else
#define HEARS(q, p) (peer[q].life == process[p].life)
#endif
#ifndef BROKEN_FRAMES_NAME_NO_ADDRESSEE
#define REACHES(q, p) (peer[q].life % 4 == (p))
#else
#define REACHES(q, p) true
#endif

inline learn(q, told) {
#ifndef BROKEN_EARLIER_ANSWERS_STAY
  peer[q].heard = (LATER(peer[q].life, told) != peer[q].life -> 0 : peer[q].heard);
#endif
  peer[q].life = LATER(peer[q].life, told)
}

inline loseUnsynced(q) {
  peer[q].life = peer[q].synced; peer[q].pending = 0; peer[q].sender = 0; peer[q].heard = 0
}

/* All that passes between one process and one peer. */
proctype link(byte p; byte q) {
  end: do
  :: d_step { process[p].state != unborn && HAS(members, q) -> learn(q, process[p].life) }
  :: d_step { process[p].state == asking && HAS(members, q) && HEARS(q, p) ->
       process[p].heard = (peer[q].sawRestart && !process[p].sawRestart -> 0 : process[p].heard);
       process[p].sawRestart = process[p].sawRestart || peer[q].sawRestart;
       process[p].knows = process[p].knows | peer[q].has;
       process[p].heard = process[p].heard | BIT(q);
       process[p].members = members }
  :: d_step {
#ifndef BROKEN_OVERTAKES_WHILE_IT_COUNTS
       process[p].state == asking &&
#else
       process[p].state != unborn &&
#endif
       overtakes < OVERTAKES && peer[q].life > process[p].life ->
       overtakes++; process[p].life = LIFE(peer[q].life / 4 + 1, p);
#ifndef BROKEN_OVERTAKING_KEEPS_ANSWERS
       process[p].heard = 0
#endif
     }
  :: d_step { process[p].state == counts && SERVES(q) && HEARS(q, p) && peer[q].pending == 0 &&
       entries < ENTRIES ->
       peer[q].pending = BIT(entries); peer[q].sender = p; entries++;
       process[p].knows = process[p].knows | peer[q].pending }
  :: d_step { peer[q].isAsking && process[p].state != unborn && HEARS(q, p) ->
       peer[q].has = peer[q].has | process[p].knows; peer[q].heard = peer[q].heard | BIT(VOTER) }
  od
}

proctype voter(byte p) {
  byte start;
  /* Its disk may be of any age, and its clock may show anything. */
  end_unborn: atomic { p == 0 || !ANY_PEER_HAS_FORGOTTEN ->
    if :: start = 1 :: p > 0 -> start = 0 fi;
    process[p].life = LIFE(start, p); start = 0; process[p].members = 3;
    process[p].state = (p == 0 -> counts : asking) };
  end_asking: d_step { process[p].state == asking && (process[p].members & ~process[p].heard) == 0 ->
    process[p].state = counts; process[p].heard = 0; process[p].members = 0 };
  end: false
}

/* One peer's disk, and what it hears from another. */
proctype node(byte q) {
  byte other;
  end: do
  :: d_step { peer[q].synced != peer[q].life || peer[q].pending != 0 ->
       peer[q].synced = peer[q].life; peer[q].has = peer[q].has | peer[q].pending;
       if
       :: peer[q].pending != 0 && REACHES(q, peer[q].sender) ->
            assert((committed & ~process[peer[q].sender].knows) == 0);
            committed = committed | peer[q].pending; peer[q].owed = peer[q].owed | peer[q].pending
       :: else
       fi;
       peer[q].pending = 0; peer[q].sender = 0 }
  :: d_step { HAS(members, q) && crashes < CRASHES -> crashes++;
#ifndef BROKEN_A_STUCK_PEER_RESUMES
       peer[q].sawRestart = IS_STUCK(q) && peer[q].synced != peer[q].life;
       peer[q].isAsking = peer[q].isAsking || peer[q].sawRestart;
#endif
       loseUnsynced(q) }
  :: d_step { HAS(members, q) && reboots < REBOOTS ->
       reboots++; loseUnsynced(q); peer[q].isAsking = true;
#ifdef BROKEN_A_REBOOT_FORGETS_LIVES
       peer[q].life = 0; peer[q].synced = 0
#endif
     }
  :: d_step { HAS(members, q) && oldDisks < OLD_DISKS && !ANY_PROCESS_ASKS ->
       oldDisks++; peer[q].synced = LIFE(1, 0); peer[q].has = 0; loseUnsynced(q);
       peer[q].isAsking = true }
  :: atomic { peer[q].isAsking ->
       select (other : 0 .. 2);
       if
       :: other != q && HAS(members, other) ->
#ifndef BROKEN_ANSWERS_LIST_NO_LIVES
            learn(q, peer[other].life);
#endif
            peer[other].sawRestart = peer[q].sawRestart;
            peer[q].has = peer[q].has | peer[other].has; peer[q].heard = peer[q].heard | BIT(other)
       :: else
       fi;
       other = 0 }
  :: d_step { peer[q].isAsking && ((members | BIT(VOTER)) & ~(peer[q].heard | BIT(q))) == 0 ->
       assert(!HAS_FORGOTTEN(q)); peer[q].isAsking = false; peer[q].heard = 0 }
  /* Peer 2 is added, and syncs its first entries behind the list that came with them. */
  :: d_step { CHANGE && members == 3 && SERVES(q) && !HAS_FORGOTTEN(1 - q) ->
#ifndef BROKEN_A_NEW_MEMBER_HEARS_OF_NO_LIVES
       peer[2].life = peer[q].life; peer[2].synced = peer[q].life;
#endif
       peer[2].has = peer[q].has; members = 7 }
  :: d_step { q == 1 && members == 7 && SERVES(0) && SERVES(2) && peer[1].pending == 0 &&
       (committed & ~(peer[0].has & peer[2].has)) == 0 ->
       members = 5; peer[1].isAsking = false }
  od
}

init {
  byte p, q;
  atomic {
    for (q : 0 .. 1) { peer[q].life = LIFE(1, 0); peer[q].synced = LIFE(1, 0) };
    for (q : 0 .. 1 + CHANGE) { run node(q) };
    for (p : 0 .. PROCESSES - 1) {
      run voter(p);
      for (q : 0 .. 1 + CHANGE) { run link(p, q) }
    }
  }
}
