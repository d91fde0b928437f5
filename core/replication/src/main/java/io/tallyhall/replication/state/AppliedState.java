package io.tallyhall.replication.state;

import io.tallyhall.api.Bounds;
import io.tallyhall.raft.Entry;
import io.tallyhall.raft.LogId;
import io.tallyhall.replication.StateMachine;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a group's committed entries add up to. Live replicas and recovery both apply through it. */
public final class AppliedState {
  public static final int COMMAND = Entry.FIRST_HOST_KIND;
  public static final int SPLIT = Entry.FIRST_HOST_KIND + 1;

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

  /** Returns the children that the entry makes: none unless it is a split. */
  public List<Child> apply(Entry entry, @Nullable Object proposal) {
    switch (entry.kind()) {
      case COMMAND -> machine.apply(entry.command(), proposal);
      case SPLIT -> {
        return split(entry.id(), Split.decode(entry.command()));
      }
      case Entry.MEMBERSHIP -> config = config.nextGeneration();
      case Entry.NO_OP -> {}
      default -> throw new IllegalStateException("unknown kind of entry: " + entry.kind());
    }
    return List.of();
  }

  private List<Child> split(LogId entry, Split split) {
    List<Bounds> bounds = split.children().stream().map(Split.Child::bounds).toList();
    if (!bounds.getLast().last().equals(bounds().last())) {
      throw new IllegalStateException("split " + entry + " was made for other bounds");
    }
    config = config.narrowed(entry, bounds.getFirst().first());
    if (split.format() == 1) {
      machine.prepareVersion1Split(bounds);
    }
    List<StateMachine> machines = machine.split(bounds);
    List<Child> children = new ArrayList<>();
    for (int i = 0; i < bounds.size(); i++) {
      var born = new GroupConfig(bounds.get(i), config.generation(), List.of());
      var state = new AppliedState(born, machines.get(i));
      children.add(new Child(split.children().get(i).group(), split.firstLeader(), state));
    }
    return children;
  }
}
