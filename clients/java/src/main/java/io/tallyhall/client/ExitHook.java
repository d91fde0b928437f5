package io.tallyhall.client;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Bills the open reservations of all clients when the JVM exits. Other hooks run beside this one
 * and may let work go on, and the JVM halts unannounced when the last ends. So from this hook's
 * bills on, each {@link Reservation#use} is billed before it returns, or, once a bill of its scope
 * has had no answer, logged.
 */
final class ExitHook {
  /** Every keeper that has steps to take or work to bill, even if its client is closed. */
  static final Set<HoldKeeper> UNSETTLED = ConcurrentHashMap.newKeySet();

  private static volatile boolean exiting;
  private static volatile boolean billsEachUse;

  static {
    try {
      Runtime.getRuntime().addShutdownHook(new Thread(ExitHook::settle, "tallyhall-exit"));
    } catch (IllegalStateException hooksHaveStarted) {
      exiting = true;
      billsEachUse = true;
    }
  }

  private ExitHook() {}

  static boolean billsEachUse() {
    return billsEachUse;
  }

  static void logUnbilled(String message) {
    if (exiting) {
      // Logging has an exit hook too, and may have shut down already.
      System.err.println("tallyhall: " + message);
    } else {
      System.getLogger("tallyhall").log(System.Logger.Level.ERROR, message);
    }
  }

  private static void settle() {
    exiting = true;
    KeptHolds.letWorkEnd(List.copyOf(UNSETTLED));
    billsEachUse = true;
    List<HoldKeeper> keepers = List.copyOf(UNSETTLED);
    KeptHolds.billNow(keepers);
    if (keepers.stream().anyMatch(HoldKeeper::onlyLogs)) {
      // The bills that others began meanwhile may be as stuck, and the JVM may halt now.
      UNSETTLED.forEach(HoldKeeper::logOwed);
    }
  }
}
