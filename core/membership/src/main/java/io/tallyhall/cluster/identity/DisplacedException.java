package io.tallyhall.cluster.identity;

/** Ends a process that another has replaced. Only a restart asks what it has missed. */
public final class DisplacedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  DisplacedException(String why) {
    super(why);
  }
}
