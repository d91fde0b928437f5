package io.tallyhall.audit.history;

/** One broken promise, with enough detail to find it in a trace. */
public record Finding(Promise promise, String workspace, String detail) {
  @Override
  public String toString() {
    return promise + " in " + workspace + ": " + detail;
  }
}
