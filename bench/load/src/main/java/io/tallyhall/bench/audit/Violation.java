package io.tallyhall.bench.audit;

/** One broken promise, with enough detail to find it in a trace. */
public record Violation(Promise promise, String workspace, String detail) {
  /** The promises in docs/promises.md. */
  public enum Promise {
    P1,
    P2,
    P3,
    P4,
    P5,
    P6,
    P7,
    P8,
    /** An answer that the API does not allow for that request. */
    API
  }

  @Override
  public String toString() {
    return promise + " in " + workspace + ": " + detail;
  }
}
