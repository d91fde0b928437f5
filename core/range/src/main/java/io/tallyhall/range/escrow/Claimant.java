package io.tallyhall.range.escrow;

import io.tallyhall.range.leader.LogStep;

/**
 * Waits for a command that may need home's verdict. Exactly one method is called. {@code applied}
 * gets the key's state as soon as the verdict arrives, before its copy is logged.
 */
public interface Claimant extends LogStep {
  /** Nothing was changed for it, and nothing will be. */
  void refuse(String reason);

  /** Its claim or commit is logged, and may yet take effect. */
  void giveUpInDoubt();
}
