package io.tallyhall.server.runtime;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends the process as a crash would. After a broken invariant no further answer can be trusted. */
public final class Halt {
  private static final int EXIT_CODE = 70;

  private Halt() {}

  public static void because(Thread thread, Throwable cause) {
    try {
      Logger log = LoggerFactory.getLogger(Halt.class);
      IOException noFile = wantOfAFileIn(cause);
      if (noFile == null) {
        log.error("Stopping after a failure on thread {}", thread.getName(), cause);
      } else {
        log.error(
            "Stopping, because this process may open no more files. Raise"
                + " `ulimit -n`, or systemd's LimitNOFILE, and start it again",
            noFile);
      }
    } finally {
      with(EXIT_CODE);
    }
  }

  /** Runs no shutdown hook, but lets the log's last lines out. */
  public static void with(int exitCode) {
    try {
      QueuedLog.drainBeforeExit();
    } finally {
      Runtime.getRuntime().halt(exitCode);
    }
  }

  private static @Nullable IOException wantOfAFileIn(@Nullable Throwable failure) {
    return switch (failure) {
      case null -> null;
      case IOException io when NoRoom.forAnotherFileCaused(io) -> io;
      default -> wantOfAFileIn(failure.getCause());
    };
  }
}
