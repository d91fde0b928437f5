package io.tallyhall.restore;

/**
 * How much is restored of a workspace whose merge has thrown. Each failure leaves out more.
 *
 * @param cause of the first failure
 */
public record Fallback(Lacking lacking, String cause) {
  enum Lacking {
    LOGS("all its lines of work and changes"),
    CREDIT("all its lines of work and changes, its grants, its credit and its alerts"),
    EVERYTHING("the whole workspace, except its keys");

    final String description;

    Lacking(String description) {
      this.description = description;
    }
  }

  static Fallback after(Throwable failure) {
    StackTraceElement[] trace = failure.getStackTrace();
    return new Fallback(Lacking.LOGS, failure + (trace.length == 0 ? "" : " at " + trace[0]));
  }

  Fallback next() {
    return new Fallback(Lacking.values()[lacking.ordinal() + 1], cause);
  }
}
