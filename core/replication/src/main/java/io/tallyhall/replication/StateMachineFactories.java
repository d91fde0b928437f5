package io.tallyhall.replication;

import java.util.List;

/** Makes the state of either kind of group. Safe on any thread. */
record StateMachineFactories(StateMachine.Factory ranges, StateMachine.Factory directory) {
  AppliedState empty(long group, GroupConfig descriptor) {
    return new AppliedState(descriptor, factory(group).empty(descriptor.bounds()));
  }

  AppliedState restore(long group, GroupConfig descriptor, List<byte[]> pieces) {
    return new AppliedState(
        descriptor, factory(group).restore(descriptor.bounds(), pieces.iterator()));
  }

  private StateMachine.Factory factory(long group) {
    return group == ReplicaHost.DIRECTORY ? directory : ranges;
  }
}
