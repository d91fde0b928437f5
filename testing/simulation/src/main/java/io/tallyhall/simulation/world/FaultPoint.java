package io.tallyhall.simulation.world;

/** A step on some node, such as a split, at which a fault is most likely to expose a bug. */
public enum FaultPoint {
  ELECTION,
  HANDOVER,
  SPLIT,
  MEMBERSHIP_CHANGE,
  SNAPSHOT,
  CHECKPOINT,
  BUDGET_TRANSFER,
  GATHER_OR_SCATTER,
  PENDING_CLAIM,
  VERDICT,
  RESTART,
  FALLING_ASLEEP,
  WAKING,
  SEAL,
  MERGE
}
