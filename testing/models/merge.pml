/*
 * Who serves the positions above one cut, while the range there is sealed, absorbed by its left
 * neighbour and split off again, as core/replication does it. "Left" is whichever range has the position
 * below the cut.
 *
 * Checked: at most one range serves those positions, and a sealed range always has a way out.
 *
 * Each step is one committed log entry. An absorbed range is never dropped here, and may go on logging,
 * which covers stale replicas and old disks. A sealed range may be shown any state that left ever had.
 */

typedef Left {
  bool exists;
  bool endsAtTheCut;
  byte mergedAt;    /* the generation of the last merge */
  byte endMergedAt  /* the same, when its end was cut */
};
Left left[GENERATIONS + 1];  /* by generation */
byte newest = 1;

mtype = { UNBORN, SERVING, SEALED };
typedef Right { mtype state = UNBORN; byte sealedFor; bool absorbed };
Right right[RIGHTS];
byte born = 1;

hidden byte i, servers;

#if defined(BROKEN_A_SEAL_TIMES_OUT)
#define RULES_OUT(g, r) true
#elif defined(BROKEN_ANY_CUT_ENDS_A_SEAL)
#define RULES_OUT(g, r) (left[g].endsAtTheCut && g > right[r].sealedFor)
#elif defined(BROKEN_ANY_MERGE_KEEPS_A_SEAL)
#define RULES_OUT(g, r) (left[g].endsAtTheCut && g > right[r].sealedFor && left[g].mergedAt <= right[r].sealedFor)
#else
#define RULES_OUT(g, r) (left[g].endsAtTheCut && g > right[r].sealedFor && left[g].endMergedAt <= right[r].sealedFor)
#endif

#ifdef BROKEN_A_MERGE_IGNORES_THE_GENERATION
#define MAY_ABSORB(r) left[newest].endsAtTheCut
#else
#define MAY_ABSORB(r) (right[r].sealedFor == newest)
#endif

inline check() {
  servers = !left[newest].endsAtTheCut;
  for (i : 0 .. RIGHTS - 1) {
    servers = servers + (right[i].state == SERVING);
    assert(right[i].state != SEALED || right[i].absorbed || right[i].sealedFor == newest || RULES_OUT(newest, i))
  }
  assert(servers <= 1)
}

inline nextGeneration() {
  newest++;
  left[newest].exists = true;
  left[newest].endsAtTheCut = left[newest - 1].endsAtTheCut;
  left[newest].mergedAt = left[newest - 1].mergedAt;
  left[newest].endMergedAt = left[newest - 1].endMergedAt
}

#define STEP(guard, action) :: d_step { (guard) -> action; check() }
#define MAY_CHANGE (newest < GENERATIONS)

proctype rightRange(byte me; byte seen) {
  end: do
  STEP(right[me].state == SERVING && seen == newest && left[seen].endsAtTheCut,
    right[me].state = SEALED; right[me].sealedFor = seen)
  STEP(right[me].state == SEALED && left[seen].exists && RULES_OUT(seen, me), right[me].state = SERVING)
  STEP(right[me].state == SEALED && MAY_CHANGE && MAY_ABSORB(me),
    assert(!right[me].absorbed); right[me].absorbed = true;
    nextGeneration(); left[newest].endsAtTheCut = false; left[newest].mergedAt = newest)
  od
}

proctype leftRange() {
  end: do
  /* It calls a merge off, changes its members, or is split below the cut. */
  STEP(MAY_CHANGE, nextGeneration())
  /* It merges below the cut. */
  STEP(MAY_CHANGE, nextGeneration(); left[newest].mergedAt = newest)
  STEP(MAY_CHANGE && !left[newest].endsAtTheCut && born < RIGHTS,
    nextGeneration(); left[newest].endsAtTheCut = true; left[newest].endMergedAt = left[newest].mergedAt;
    right[born].state = SERVING; born++)
  od
}

init {
  byte r, g;
  atomic {
    left[1].exists = true;
    left[1].endsAtTheCut = true;
    right[0].state = SERVING;
    run leftRange();
    for (r : 0 .. RIGHTS - 1) {
      for (g : 1 .. GENERATIONS) { run rightRange(r, g) }
    }
  }
}
