package io.tallyhall.client;

import java.lang.System.Logger.Level;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A client's scopes that owe a bill, which it makes when it closes or the JVM exits. */
final class OpenScopes {
  static final long GRACE_MS = 2_000;

  /**
   * While this many reserves in doubt are followed up, the hold of a further one is left to expire.
   */
  private static final int MAX_FOLLOW_UPS = 10_000;

  final Semaphore followUps = new Semaphore(MAX_FOLLOW_UPS);

  /** From now on a bill is resent for no more than one timeout. */
  volatile boolean closing;

  /** Other exit hooks may let work go on, and the JVM halts unannounced when the last ends. */
  volatile boolean billsEachUse;

  /** The exit hook may wait for no bill that begins from now on. */
  volatile boolean mayHalt;

  private volatile boolean exiting;
  private final ClientThread thread;
  private final long longestBillMs;
  private final Set<HoldKeeper> owing = new HashSet<>();
  private final Map<List<String>, Bill> givenUp = new ConcurrentHashMap<>();
  private @Nullable Thread exitHook;
  private boolean closed;

  OpenScopes(ClientThread thread, long longestBillMs) {
    this.thread = thread;
    this.longestBillMs = longestBillMs;
  }

  synchronized void add(HoldKeeper keeper, boolean isNew) {
    if (isNew && closed) {
      throw new IllegalStateException("the client is closed");
    }
    owing.add(keeper);
    if (exitHook == null) {
      thread.retain();
      exitHook = new Thread(this::exit, "tallyhall-exit");
      try {
        Runtime.getRuntime().addShutdownHook(exitHook);
      } catch (IllegalStateException hooksHaveStarted) {
        closing = exiting = billsEachUse = mayHalt = true;
      }
    }
  }

  synchronized int size() {
    return owing.size();
  }

  /** A closed client that owes nothing leaves no thread, and no hook to pin its class loader. */
  synchronized void remove(@Nullable HoldKeeper keeper) {
    owing.remove(keeper);
    if (closed && owing.isEmpty() && exitHook != null) {
      try {
        Runtime.getRuntime().removeShutdownHook(exitHook);
      } catch (IllegalStateException hooksHaveStarted) {
        exiting = true;
      }
      exitHook = null;
      thread.release();
    }
  }

  /** Takes no new scopes, bills all that is counted, and returns the bills that were given up. */
  List<Bill> close() {
    synchronized (this) {
      closing = closed = true;
      remove(null);
    }
    letWorkEnd();
    bill(owing());
    return givenUp.keySet().stream().map(givenUp::remove).toList();
  }

  /** The wait is bounded, since an exit may have been called for on the very thread that bills. */
  void bill(List<HoldKeeper> keepers) {
    List<CompletableFuture<Void>> bills = keepers.stream().map(HoldKeeper::makeLastBill).toList();
    if (!thread.isCurrent()) {
      ClientThread.await(bills, longestBillMs);
      IntStream.range(0, bills.size())
          .filter(i -> !bills.get(i).isDone())
          .forEach(i -> keepers.get(i).biller.logOwed("no answer in time"));
    }
  }

  void giveUp(Bill bill, Object cause) {
    if (log(Level.ERROR, "gave up on ", bill, cause) && closing) {
      givenUp.put(List.of(bill.call().workspace(), bill.call().key()), bill);
    }
  }

  void warnOfHalt(Bill bill, Object cause) {
    log(Level.WARNING, "the exit may cut off ", bill, cause);
  }

  /** Says whether the bill has any work. */
  boolean log(Level level, String action, Bill bill, Object cause) {
    if (bill.call().amounts().isZero()) {
      return false;
    }
    log(level, action + "work that may be unbilled: " + bill, cause);
    return true;
  }

  void log(Level level, String message, Object cause) {
    if (exiting) {
      // Logging has an exit hook too, and may have shut down already.
      System.err.println("tallyhall: " + message + ", after " + cause);
    } else {
      System.getLogger("tallyhall").log(level, message + ", after " + cause);
    }
  }

  private void exit() {
    closing = exiting = true;
    letWorkEnd();
    billsEachUse = true;
    bill(owing());
    owing().forEach(HoldKeeper::logUnsafeEstimates);
    mayHalt = true;
    awaitEndedWork();
  }

  /** Looks for a moment at which no bill is under way, for the halt to fall in. */
  private void awaitEndedWork() {
    Set<HoldKeeper> seen = new HashSet<>();
    long untilMs = ClientThread.nowMs() + GRACE_MS;
    List<HoldKeeper> ended;
    do {
      ended = owing().stream().filter(it -> it.tally.ended.isDone() && seen.add(it)).toList();
      bill(ended);
    } while (!ended.isEmpty() && ClientThread.nowMs() < untilMs);
  }

  private void letWorkEnd() {
    ClientThread.await(owing().stream().map(keeper -> keeper.tally.ended).toList(), GRACE_MS);
  }

  private synchronized List<HoldKeeper> owing() {
    return List.copyOf(owing);
  }
}
