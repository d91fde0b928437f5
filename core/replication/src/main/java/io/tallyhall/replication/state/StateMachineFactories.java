package io.tallyhall.replication.state;

import io.tallyhall.replication.Groups;
import io.tallyhall.replication.StateMachine;
import java.util.List;

/** Makes the state of either kind of group. Safe on any thread. */
public record StateMachineFactories(StateMachine.Factory ranges, StateMachine.Factory directory) {
  public AppliedState empty(long group, GroupConfig config) {
    return new AppliedState(config, factory(group).empty(config.bounds()));
  }

  public AppliedState restore(long group, GroupConfig config, List<byte[]> pieces) {
    return new AppliedState(config, factory(group).restore(config.bounds(), pieces.iterator()));
  }

  /** If reading the image throws, the state only keeps it, and its replica must stop. */
  public AppliedState restoreOrKeep(long group, GroupConfig config, List<byte[]> pieces) {
    try {
      return restore(group, config, pieces);
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      return new AppliedState(config, new StoppedMachine.Unread(List.copyOf(pieces), e));
    }
  }

  /** See {@link StateMachine.Factory#aside}. */
  public StateMachineFactories aside() {
    return new StateMachineFactories(ranges.aside(), directory.aside());
  }

  private StateMachine.Factory factory(long group) {
    return group == Groups.DIRECTORY ? directory : ranges;
  }
}
