package io.tallyhall.platform;

import java.io.IOException;

/**
 * Decides whether a node goes on after the code for a call or a range has thrown. Callers catch
 * {@link RuntimeException}, {@link AssertionError} and {@link StackOverflowError}, and ask before
 * they clear up. For one thread.
 */
public interface Faults {
  /** Why a job in a worker has failed, though the disk has not. */
  final class Contained extends IOException {
    private static final long serialVersionUID = 1;

    Contained(Throwable cause) {
      super(cause);
    }
  }

  /** For tests, from which no bug may be hidden. */
  Faults FATAL = (_, cause) -> rethrow(cause);

  /**
   * Returns if the node is to go on, and otherwise throws the cause.
   *
   * @param effect what the fault costs, for the log
   */
  void contain(String effect, Throwable cause);

  static void rethrow(Throwable cause) {
    if (cause instanceof Error error) {
      throw error;
    }
    throw (RuntimeException) cause;
  }
}
