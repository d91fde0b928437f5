package io.tallyhall.server.runtime;

import org.slf4j.LoggerFactory;

/** Ends the process as a crash would. After a broken invariant no further answer can be trusted. */
public final class Halt {
  private static final int EXIT_CODE = 70;

  private Halt() {}

  public static void because(Thread thread, Throwable cause) {
    try {
      LoggerFactory.getLogger(Halt.class)
          .error("Stopping after a failure on thread {}", thread.getName(), cause);
    } finally {
      Runtime.getRuntime().halt(EXIT_CODE);
    }
  }
}
