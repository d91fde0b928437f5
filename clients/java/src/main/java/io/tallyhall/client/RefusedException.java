package io.tallyhall.client;

/** A scoped reservation could not start, go on or be settled. */
public final class RefusedException extends RuntimeException {
  private final String problem;
  private final transient Decision decision;

  RefusedException(String problem, Decision decision) {
    super(problem + " (key " + decision.key() + "): " + decision.answer());
    this.problem = problem;
    this.decision = decision;
  }

  /** With the present stack. */
  RefusedException again() {
    return new RefusedException(problem, decision);
  }

  public Decision decision() {
    return decision;
  }
}
