package io.tallyhall.server.runtime;

import com.sun.management.ThreadMXBean;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.node.rehearsal.Rehearsal;
import io.tallyhall.platform.Workers;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plays the {@link Rehearsal} on a thread of its own. The first round loads and links its code, and
 * the later ones call it often enough to have it compiled. A new node waits for the first. A
 * restarted one has callers waiting, so it serves first.
 */
public final class WarmUp {
  private static final Logger log = LoggerFactory.getLogger(WarmUp.class);

  /** Further rounds leave little more compiled; see journal/warm-up.md. */
  private static final int MOST_ROUNDS = 16;

  private static final Duration LONGEST_WAIT = Duration.ofSeconds(4);

  /** By then the callers are back, and the compiler has done the code that serves them. */
  private static final int CALM_LOOKS = 15;

  /** A smaller heap has no room for a rehearsal beside the node's own work. */
  private static final long ROOMY_HEAP_BYTES = 512 << 20;

  private static final int CORES_FOR_OPENING = 4;

  /** Beside a node that is pressed, it plays for this long and then rests for the other time. */
  private static final long PLAY_NANOS = 5_000_000;

  private static final long REST_NANOS = 95_000_000;

  private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private final CompletableFuture<Void> firstRound = new CompletableFuture<>();
  private final CompletableFuture<Void> begun = new CompletableFuture<>();
  private final Duration limit;
  private final boolean besideNode;
  private final Consumer<List<AdminReply>> replies;
  private volatile boolean hasOpened;
  private volatile long startNanos;
  private volatile long allocatedBytes;
  private volatile BooleanSupplier isPressed = () -> false;
  private long lookedNanos = System.nanoTime();
  private long restedNanos;

  /**
   * @param limit zero for no rehearsal
   * @param replies gets the first round's replies to admin calls, on the rehearsal's thread
   */
  public WarmUp(Duration limit, long heapBytes, Consumer<List<AdminReply>> replies) {
    besideNode = heapBytes >= ROOMY_HEAP_BYTES;
    this.limit = besideNode ? limit : Collections.min(List.of(limit, LONGEST_WAIT));
    this.replies = replies;
  }

  public void restWhile(BooleanSupplier nodeIsPressed) {
    isPressed = nodeIsPressed;
  }

  /** For a new node, which must then {@link #awaitTurnToServe}. */
  public void startNow() {
    startNanos = System.nanoTime();
    startIf(limit.isPositive(), () -> {});
  }

  public void awaitTurnToServe() {
    CompletableFuture<Void> turn = firstRound.copy();
    if (besideNode) {
      var _ = turn.completeOnTimeout(null, nanosUntil(LONGEST_WAIT), TimeUnit.NANOSECONDS);
    }
    turn.join();
  }

  public boolean hasRoomForOpening() {
    return limit.isPositive()
        && besideNode
        && Runtime.getRuntime().availableProcessors() >= CORES_FOR_OPENING;
  }

  /**
   * For a restarted node, until {@link #startOnceCalm}. While it reads its folder, the first scenes
   * link the code of the elections and decisions that come next.
   */
  public void playOpening() {
    var _ = Meanwhile.begin("opening", () -> muted(() -> Rehearsal.run(() -> !hasOpened)));
  }

  /** For a restarted node. {@code isCalm} may block. */
  public void startOnceCalm(BooleanSupplier isCalm) {
    startOnceCalm(isCalm, Duration.ofSeconds(1));
  }

  void startOnceCalm(BooleanSupplier isCalm, Duration lookEvery) {
    hasOpened = true;
    startIf(
        limit.isPositive() && besideNode,
        () -> {
          for (int calm = 0; calm < CALM_LOOKS; calm = isCalm.getAsBoolean() ? calm + 1 : 0) {
            LockSupport.parkNanos(lookEvery.toNanos());
          }
          startNanos = System.nanoTime();
        });
  }

  private void startIf(boolean plays, Runnable awaitCue) {
    if (plays) {
      Thread.ofPlatform()
          .name("warm-up")
          .daemon()
          .uncaughtExceptionHandler(Halt::because)
          .start(
              () -> {
                awaitCue.run();
                begun.complete(null);
                runMuted();
              });
    } else {
      firstRound.complete(null);
    }
  }

  /** Until then a restarted node's callers are waiting for the compiler. */
  public CompletionStage<Void> begunOrSkipped() {
    return begun.runAfterEither(firstRound, () -> {});
  }

  /** Never, if there is no rehearsal. */
  public CompletionStage<Void> begun() {
    return begun;
  }

  CompletionStage<Void> firstRound() {
    return firstRound;
  }

  /** Runs other preparations after the first round, if the rehearsal goes on beside the node. */
  public void whenThereIsRoom(Runnable preparation) {
    if (besideNode) {
      var _ = begun.runAfterBoth(firstRound, preparation);
    }
  }

  /** What the rehearsal has allocated so far. */
  public long allocatedBytes() {
    return allocatedBytes;
  }

  private void runMuted() {
    try {
      int rounds = muted(this::playRounds);
      log.info(
          "Warmed up with {} rounds in {} ms",
          rounds,
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private int playRounds() throws IOException {
    replies.accept(Rehearsal.run(this::goesOn).replies());
    firstRound.complete(null);
    int rounds = 1;
    for (; besideNode && rounds < MOST_ROUNDS && goesOn(); rounds++) {
      var _ = Rehearsal.run(this::goesOn);
    }
    return rounds;
  }

  /** The rehearsal's nodes share their loggers with the real one, and would read as news of it. */
  private static <T> T muted(Workers.Job<T> play) throws IOException {
    PrintStream logStream = System.err;
    System.setErr(muting(Thread.currentThread(), logStream));
    try {
      return play.run();
    } finally {
      System.setErr(logStream);
    }
  }

  private boolean goesOn() {
    allocatedBytes = threads.getCurrentThreadAllocatedBytes();
    if (System.nanoTime() - lookedNanos >= PLAY_NANOS) {
      restIfPressed();
    }
    return nanosUntil(limit) + restedNanos > 0;
  }

  /** Rests do not count against the limit, or a node that starts busy would rehearse nothing. */
  private void restIfPressed() {
    if (isPressed.getAsBoolean()) {
      LockSupport.parkNanos(REST_NANOS);
      restedNanos += REST_NANOS;
    }
    lookedNanos = System.nanoTime();
  }

  private long nanosUntil(Duration afterStart) {
    return startNanos + afterStart.toNanos() - System.nanoTime();
  }

  private static PrintStream muting(Thread muted, PrintStream stream) {
    OutputStream filter =
        new FilterOutputStream(stream) {
          @Override
          public void write(int oneByte) {
            write(new byte[] {(byte) oneByte}, 0, 1);
          }

          @Override
          public void write(byte[] bytes, int offset, int length) {
            if (!Thread.currentThread().equals(muted)) {
              stream.write(bytes, offset, length);
            }
          }
        };
    return new PrintStream(filter, true, stream.charset());
  }
}
