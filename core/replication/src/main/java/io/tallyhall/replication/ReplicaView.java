package io.tallyhall.replication;

import io.tallyhall.api.Bounds;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One local replica at one instant.
 *
 * @param bounds null while the replica is empty and awaits a snapshot; {@link Bounds#ALL} for the
 *     directory, where they mean nothing
 * @param generation rises with every applied split, merge and membership change; founding groups
 *     have 1
 * @param leader {@link Peers#NOBODY} if none is known
 * @param successor who is about to take over, if that is this node or its choice; else {@link
 *     Peers#NOBODY}
 * @param voters as applied, so they belong to {@code generation}
 * @param electors the voters; without a leader, as the log has them, committed or not
 * @param serving this replica leads and {@link StateMachine#lead} has been called
 * @param unheard the members whose answers or logs it waits for
 * @param damaged the disk was found damaged or old, and this replica has not recovered since
 * @param mergedAt the generation of the last merge into it or an ancestor; 0 if there was none
 * @param seal null unless the range waits to be absorbed, and serves nothing meanwhile
 */
public record ReplicaView(
    long group,
    @Nullable Bounds bounds,
    long generation,
    long term,
    long leader,
    long successor,
    List<Long> voters,
    List<Long> learners,
    List<Long> electors,
    boolean serving,
    Wait waitsFor,
    List<Long> unheard,
    boolean damaged,
    long mergedAt,
    @Nullable Seal seal) {

  /** Until its peers have answered, nothing shows that it has the cluster's history. */
  public boolean mayBeFromATrial() {
    return waitsFor == Wait.PEERS || waitsFor == Wait.RIVALS;
  }

  /** What keeps a replica from taking full part. */
  public enum Wait {
    NOTHING,
    /** It is empty, or its disk was damaged. */
    SNAPSHOT,
    /** It restarted and has not heard from every other member. */
    PEERS,
    /** It restarted and lacks the best log that it heard of. */
    BEST_LOG,
    /** No leader is known, or none that can commit. */
    LEADER,
    /** It waits for something, and the folders of those unheard have another history. */
    RIVALS,
    /** It is sealed, and waits for its neighbour to absorb it or call the merge off. */
    MERGE;

    public boolean isRecovery() {
      return this != NOTHING && this != LEADER && this != MERGE;
    }
  }
}
