package io.tallyhall.simulation.world;

/** A delicate step on some node, at which faults are aimed. */
public enum FaultPoint {
  ELECTION,
  HANDOVER,
  SPLIT,
  MEMBERSHIP_CHANGE,
  SNAPSHOT,
  CHECKPOINT,
  BUDGET_TRANSFER,
  RESTART
}
