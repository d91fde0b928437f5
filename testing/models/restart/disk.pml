/* What a crash leaves. A step that promises something syncs first; other writes may be lost. */

typedef Disk {
  byte term;
  byte last;
  bool recovered  /* the log has the replica's mark, in the lineage of the note */
};
Disk disk[NODES];
byte crashes, resumed;

#define HAS_RECOVERED(n) (node[n].role != ASKING && node[n].bar == 0)
#define HAS_UNSYNCED(n) (disk[n].term != node[n].term || disk[n].last != node[n].last \
  || (HAS_RECOVERED(n) && !disk[n].recovered))
#define SYNCED(n) (CRASHES -> disk[n].last : node[n].last)

/* An answer names the last commit too, which a former leader may have made before its own sync. */
byte ownCommit[NODES];
#ifndef BROKEN_ANSWER_LACKS_ITS_COMMIT
#define REPORTED(n) (RECENCY(ownCommit[n]) > RECENCY(SYNCED(n)) -> ownCommit[n] : SYNCED(n))
#else
#define REPORTED(n) SYNCED(n)
#endif

/* It keeps a leader's set of copies from being empty before its own is synced. */
#define UNCOUNTED BIT(7)

#ifdef BROKEN_NOTE_FOLLOWS_THE_PROMISE
/* A copy of the disk from one sync earlier still matches the note. */
Disk noted[NODES];
#endif

inline sync(n) {
#ifdef BROKEN_NOTE_FOLLOWS_THE_PROMISE
  noted[n].term = MAX(disk[n].term, 1);
  noted[n].last = disk[n].last;
#endif
#if CRASHES
  ownCommit[n] = 0;
  disk[n].term = node[n].term;
  disk[n].last = node[n].last;
  disk[n].recovered = disk[n].recovered || HAS_RECOVERED(n);
  node[n].support = (node[n].role == LEADER && node[n].support != 0
    -> node[n].support | BIT(n) : node[n].support);
#endif
  skip
}
