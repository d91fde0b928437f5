/*
 * The rule for a folder from a trial (ForkWatch). All folders are copied at one instant. A quorum of
 * the copies runs as a trial, and a quorum of the originals goes on. Node 0 then comes back on its
 * folder from the trial, and hears its peers in any order. It may restart between any two of them.
 *
 * Checked: it does not end its recovery. With TRIAL=0 there is no trial, and its disk is its own or
 * the copy: it then has no rival once all have answered, and does not stop.
 *
 * A side's commits are one stamp on each of its nodes, which all the others of that side remember.
 * An original either continues its run or starts another. With GONE=1 node 1 is lost or
 * replaced: it never answers, and nobody waits for it. Some peer that has gone on is left.
 */

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#ifndef GONE
#define GONE 0
#endif
#define LOST (GONE * BIT(1))
#define PEERS (BIT(VOTERS) - 2 - LOST)
#define IS_QUORUM(set) (2 * COUNT(set) > VOTERS)
#define COULD_BE_A_TRIAL(set) (COUNT(set) >= VOTERS / 2)

mtype = { HAD, CUT_SHORT, NOT_REACHED, BYPASSED, BRANCHED };

byte tried, wentOn, heard, rivals, lacking, disowning, outranking;
/* Peers that knew node 0 on another branch. */
byte branched;
/* Peers that took themselves for old disks, and so count the trial's run as had. */
byte excused;
bool realNodeRestarted, isOldCopy;
hidden mtype theirs, ours;

#define UNHEARD (PEERS & ~heard)
#define THEIRS(p) (!HAS(tried & ~excused, p) -> HAD : (HAS(wentOn, p) -> BYPASSED : NOT_REACHED))
#define LOST_RUN (realNodeRestarted -> (TRIAL -> BYPASSED : NOT_REACHED) : (TRIAL -> BRANCHED : CUT_SHORT))
#define OURS(p) (HAS(wentOn, 0) && HAS(wentOn, p) && (TRIAL || isOldCopy) -> LOST_RUN : HAD)

#define LACKS (theirs == NOT_REACHED || theirs == BYPASSED)
#define OUTRANKS (theirs == BYPASSED || ours != HAD)
#if defined(BROKEN_ONLY_A_PEER_THAT_DISOWNS_IS_A_RIVAL)
#define DIVERGES (LACKS && OUTRANKS)
#elif defined(BROKEN_A_SHORTER_RUN_IS_MERELY_OLD)
#define DIVERGES ((LACKS && OUTRANKS) || ours == BYPASSED)
#else
#define DIVERGES ((LACKS && OUTRANKS) || ours == BYPASSED || ours == BRANCHED)
#endif
#ifndef BROKEN_FORK_NEEDS_A_QUORUM
#define MAY_BE_A_FORK (COULD_BE_A_TRIAL(lacking | UNHEARD) && (rivals | UNHEARD) != 0)
#else
#define MAY_BE_A_FORK (COULD_BE_A_TRIAL(lacking | UNHEARD) && IS_QUORUM(outranking | UNHEARD))
#endif

/* No peer knows the runs of the trial. Those that have gone on know each other's. */
#define UNSEEN (tried & (LOST | UNHEARD | lacking))
#ifndef BROKEN_A_PEER_IS_NOT_ITS_OWN_HEARSAY
#define PARTNERS(p) UNSEEN
#else
#define PARTNERS(p) (UNSEEN & ~BIT(p))
#endif
#define SAW_ANOTHER_WAY(p) (HAS(wentOn, p) && (UNSEEN & wentOn & ~BIT(p)) != 0)
#ifndef BROKEN_NO_HEARSAY
#define DISPUTES(p) (HAS(heard, p) && (UNSEEN & ~BIT(p)) != 0 && COULD_BE_A_TRIAL(PARTNERS(p)) && (SAW_ANOTHER_WAY(p) || HAS(branched, p)))
#else
#define DISPUTES(p) false
#endif
#define IS_DISPUTED (DISPUTES(1) || DISPUTES(2) || DISPUTES(3) || DISPUTES(4))

inline hear(p) {
  theirs = THEIRS(p);
  ours = OURS(p);
  heard = heard | BIT(p);
  rivals = rivals | (DIVERGES << p);
  lacking = lacking | (LACKS << p);
  outranking = outranking | (OUTRANKS << p);
  branched = branched | ((ours == BYPASSED || ours == BRANCHED) << p);
  disowning = disowning | (((LACKS && OUTRANKS) || (HAS(branched, p) && (tried & ~BIT(0) & ~BIT(p)) != 0)) << p);
  excused = excused | ((theirs == NOT_REACHED) << p);
  if
  :: !MAY_BE_A_FORK && !IS_DISPUTED -> rivals = 0; lacking = 0; disowning = 0
  :: else
  fi
}

inline restart() {
  heard = 0; rivals = 0; outranking = 0; disowning = 0; branched = 0;
#ifdef BROKEN_LACKING_PEERS_ARE_FORGOTTEN
  lacking = 0
#endif
}

#define IS_CONDEMNED (COULD_BE_A_TRIAL(disowning) && IS_QUORUM(outranking))
#define WITH_PEER(p) :: d_step { HAS(UNHEARD, p) && !IS_CONDEMNED -> hear(p) }

init {
  select (wentOn : 0 .. BIT(VOTERS) - 1);
  select (tried : 0 .. TRIAL * (BIT(VOTERS) - 1));
  if :: realNodeRestarted = true :: skip fi;
  if :: isOldCopy = !TRIAL :: skip fi;
  endNoQuorum: IS_QUORUM(wentOn) && (wentOn & PEERS) != 0 && (!TRIAL || (HAS(tried, 0) && IS_QUORUM(tried)));
  end: do
  WITH_PEER(1) WITH_PEER(2) WITH_PEER(3) WITH_PEER(4)
  :: d_step { !IS_CONDEMNED -> restart() }
  :: d_step { IS_CONDEMNED -> assert(TRIAL) }
  :: d_step { UNHEARD == 0 && !IS_CONDEMNED -> assert((rivals != 0 || IS_DISPUTED) == TRIAL) }
  od
}
