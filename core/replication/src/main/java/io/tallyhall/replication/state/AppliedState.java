package io.tallyhall.replication.state;

import io.tallyhall.api.Bounds;
import io.tallyhall.raft.Entry;
import io.tallyhall.raft.LogId;
import io.tallyhall.raft.Terms;
import io.tallyhall.replication.Seal;
import io.tallyhall.replication.StateMachine;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a group's committed entries add up to. Live replicas and recovery both apply through it. */
public final class AppliedState {
  public static final int COMMAND = Entry.FIRST_HOST_KIND;
  public static final int SPLIT = Entry.FIRST_HOST_KIND + 1;

  // From cluster format 6.
  public static final int SEAL = Entry.FIRST_HOST_KIND + 2;
  public static final int ABSORB = Entry.FIRST_HOST_KIND + 3;

  /**
   * Begins a generation, which voids any seal that names the last, and ends the group's own seal.
   */
  public static final int CALL_OFF = Entry.FIRST_HOST_KIND + 4;

  /** A group that a split has just made. */
  public record Child(long group, long firstLeader, AppliedState state) {}

  private final StateMachine machine;
  private GroupConfig config;

  AppliedState(GroupConfig config, StateMachine machine) {
    this.config = config;
    this.machine = machine;
  }

  public GroupConfig config() {
    return config;
  }

  public Bounds bounds() {
    return config.bounds();
  }

  public StateMachine machine() {
    return machine;
  }

  /** What is left after {@link #apply} has thrown: the configuration from before that entry. */
  public AppliedState spoiled() {
    return new AppliedState(config, new StoppedMachine.Spoiled(machine.heapBytes()));
  }

  public boolean isSpoiled() {
    return machine instanceof StoppedMachine.Spoiled;
  }

  /** Null unless this only keeps an image; see {@link StateMachineFactories#restoreOrKeep}. */
  public @Nullable Throwable unreadBecause() {
    return machine instanceof StoppedMachine.Unread unread ? unread.cause() : null;
  }

  /** Null likewise. */
  public @Nullable List<byte[]> unreadImage() {
    return machine instanceof StoppedMachine.Unread unread ? unread.image() : null;
  }

  /** Returns the children that the entry makes: none unless it is a split. */
  public List<Child> apply(Entry entry, @Nullable Object proposal) {
    if (Terms.followsALoss(entry.term())) {
      machine.unwrapped().markLoss(entry.millisSinceALoss());
    }
    switch (entry.kind()) {
      case COMMAND -> machine.apply(entry.command(), proposal);
      case SPLIT -> {
        return split(entry.id(), Split.decode(entry.command()));
      }
      case SEAL -> config = config.with(Seal.decode(entry.command()));
      case ABSORB -> absorb(entry.id(), Absorption.decode(entry.command()));
      case CALL_OFF -> config = config.with(null);
      case Entry.MEMBERSHIP -> config = config.nextGeneration();
      case Entry.NO_OP -> {}
      default -> throw new IllegalStateException("unknown kind of entry: " + entry.kind());
    }
    return List.of();
  }

  /** The configuration that those entries would lead to. This applies nothing. */
  public GroupConfig configAfter(List<Entry> entries) {
    GroupConfig after = config;
    for (Entry entry : entries) {
      after =
          switch (entry.kind()) {
            case SPLIT ->
                after.narrowed(
                    entry.id(),
                    Split.decode(entry.command()).children().getFirst().bounds().first());
            case ABSORB -> after.widened(Absorption.decode(entry.command()).config(), List.of());
            case SEAL, CALL_OFF, Entry.MEMBERSHIP -> after.nextGeneration();
            default -> after;
          };
    }
    return after;
  }

  private void absorb(LogId entry, Absorption right) {
    Seal seal = right.config().merges().seal();
    if (seal == null || seal.generation() != config.generation()) {
      throw new IllegalStateException("merge " + entry + " was made for another generation");
    }
    machine.absorb(right.config().bounds(), right.image().iterator());
    config = config.widened(right.config(), right.signers());
  }

  private List<Child> split(LogId entry, Split split) {
    List<Bounds> bounds = split.children().stream().map(Split.Child::bounds).toList();
    if (!bounds.getLast().last().equals(bounds().last())) {
      throw new IllegalStateException("split " + entry + " was made for other bounds");
    }
    GroupConfig parent = config;
    if (split.format() == 1) {
      machine.prepareVersion1Split(bounds);
    }
    List<StateMachine> machines = machine.split(bounds);
    config = config.narrowed(entry, bounds.getFirst().first());
    List<Child> children = new ArrayList<>();
    for (int i = 0; i < bounds.size(); i++) {
      var state = new AppliedState(parent.ofChild(bounds.get(i)), machines.get(i));
      children.add(new Child(split.children().get(i).group(), split.firstLeader(), state));
    }
    return children;
  }
}
