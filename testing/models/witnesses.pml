/*
 * The restart rule for a group's only voter (SoleReplicaCheck). It founds a cluster alone, is given
 * seeds, admits nodes, and its group may gain voters. Then it comes back on any earlier disk, with
 * today's seeds. Members that were down have missed the growth.
 *
 * Checked: it does not go on as the only voter of a group that has grown, provided that some
 * witness can know. One can if the disk is from before any seeds and a seed is a member, or if one
 * of the new voters is remembered by the disk or is a seed that is new to it.
 */

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)

typedef Disk { byte others; byte knownSeeds };
Disk now, copy;
byte seeds, members, newVoters, answered;
bool restored, outgrown;

#define NEW_SEEDS (seeds & ~(copy.others != 0 -> copy.knownSeeds : 0))
#ifndef BROKEN_NEW_SEEDS_ARE_NOT_ASKED
#define WITNESSES (copy.others | NEW_SEEDS)
#else
#define WITNESSES (copy.others != 0 -> copy.others : seeds)
#endif
#ifndef BROKEN_ONE_WITNESS_IS_ENOUGH
#define HAS_HEARD_ENOUGH ((WITNESSES & ~answered) == 0)
#else
#define HAS_HEARD_ENOUGH ((WITNESSES & ~answered) == 0 || (answered & members) != 0)
#endif
#define WAS_ALWAYS_ALONE (copy.others == 0 && copy.knownSeeds == 0)
#ifndef BROKEN_LONE_DISK_TRUSTS_A_MEMBER
#define SHOWS_AGE(n) (HAS(newVoters, n) || (HAS(members, n) && WAS_ALWAYS_ALONE))
#else
#define SHOWS_AGE(n) HAS(newVoters, n)
#endif
#define SOME_WITNESS_CAN_KNOW ((WAS_ALWAYS_ALONE && (seeds & members) != 0) \
  || (newVoters & (copy.others | NEW_SEEDS)) != 0)

proctype other(byte n) {
  end: do
  :: d_step { !restored -> seeds = seeds | BIT(n) }
  /* A lone node admits nobody until its disk names its seeds. */
  :: d_step { !restored && (now.others != 0 || (seeds != 0 && now.knownSeeds == seeds)) ->
       members = members | BIT(n) }
  :: d_step { !restored && HAS(members, n) -> now.others = now.others | BIT(n) }
  :: d_step { !restored && HAS(members, n) -> newVoters = newVoters | BIT(n) }
  :: d_step { restored && HAS(WITNESSES, n) ->
       answered = answered | BIT(n); outgrown = outgrown || SHOWS_AGE(n) }
  od
}

init {
  byte n;
  atomic { for (n : 0 .. OTHERS - 1) { run other(n) } };
  end: do
  :: d_step { !restored -> now.knownSeeds = seeds }
  :: d_step { !restored && newVoters == 0 -> copy.others = now.others; copy.knownSeeds = now.knownSeeds }
  :: d_step { !restored -> restored = true }
  :: d_step { restored && HAS_HEARD_ENOUGH && !outgrown -> assert(newVoters == 0 || !SOME_WITNESS_CAN_KNOW) }
  od
}
