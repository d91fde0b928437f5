package io.tallyhall.cluster;

/** What a lane can do for callers. */
public enum Service {
  /** One of its ranges decides, and it has caught up in all that do. */
  SERVES,

  /** It has started, and has yet to catch up in a range that may have a leader. */
  CATCHES_UP,

  /** It decides nothing, and has nobody to catch up with. */
  IDLE
}
