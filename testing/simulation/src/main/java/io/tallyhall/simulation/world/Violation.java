package io.tallyhall.simulation.world;

import org.jspecify.annotations.Nullable;

/** A broken promise or invariant, which ends a run. */
public final class Violation extends RuntimeException {
  private final String rule;

  public Violation(String rule, String evidence) {
    this(rule, evidence, null);
  }

  public Violation(String rule, String evidence, @Nullable Throwable cause) {
    super(rule + ": " + evidence, cause);
    this.rule = rule;
  }

  /** The short name of what was broken, such as {@code P3}. */
  public String rule() {
    return rule;
  }
}
