package io.tallyhall.cluster.membership;

/** What a cluster was founded for. */
public enum Purpose {
  /**
   * By {@code init}. Callers may have heard that their keys are unknown, so it takes no restore.
   */
  USE,
  /** By {@code restore}. It answers every caller {@code busy} until that has finished. */
  RESTORE,
  /** Unasked, as only test nodes may. It serves at once, and takes a restore while it is empty. */
  TEST
}
