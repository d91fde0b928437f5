package io.tallyhall.cli.accesslog;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Takes turns at reading a log and at billing what it has read. */
public final class LogFollower implements Closeable {
  public static final long MOST_WAITING_BYTES = 1L << 30;

  private static final long POLL_MS = 250;

  /** For catching up with files that are being rotated or written. */
  private static final int MOST_SCANS = 8;

  /**
   * @param isComplete false if lines still wait, or a file could not be read to its end
   */
  public record Totals(long billed, long rejected, boolean isComplete) {}

  private final LogListing listing;
  private final StateFolder state;
  private final Biller biller;
  private final Consumer<String> notices;
  private Set<String> problems = Set.of();
  private long nextNoticeNanos = System.nanoTime();

  public LogFollower(
      LogListing listing,
      Path folder,
      long mostWaitingBytes,
      Biller.Cluster cluster,
      Consumer<String> notices)
      throws IOException {
    // With a folder in use, there may be lines that wait, or a loss to name.
    if (listing.list().isEmpty() && !StateFolder.isInUse(folder)) {
      throw new IllegalArgumentException("there is no file " + listing.log());
    }
    this.listing = listing;
    this.notices = notices;
    state = new StateFolder(folder, listing.noteOfLastSend(), mostWaitingBytes, notices);
    biller = new Biller(state, cluster);
  }

  /** Ends only by throwing. */
  public void follow() throws IOException, InterruptedException {
    while (true) {
      read(false);
      if (!billFurther()) {
        Thread.sleep(POLL_MS);
      }
    }
  }

  /** Bills what the files have now. It gives up once nothing has been decided for that long. */
  public Totals catchUp(Duration patience) throws IOException, InterruptedException {
    boolean hasUnread = true;
    int scansLeft = MOST_SCANS;
    long decidedAtNanos = System.nanoTime();
    while (((hasUnread && scansLeft > 0) || biller.hasWaiting())
        && System.nanoTime() - decidedAtNanos < patience.toNanos()) {
      if (hasUnread && scansLeft > 0) {
        hasUnread = read(true);
        if (!state.isFull()) {
          scansLeft--;
          decidedAtNanos = System.nanoTime();
        }
      }
      long before = decided();
      long epoch = state.epoch();
      if (!billFurther() && (hasUnread || biller.hasWaiting())) {
        Thread.sleep(POLL_MS);
      }
      decidedAtNanos = decided() > before ? System.nanoTime() : decidedAtNanos;
      if (state.epoch() != epoch) {
        hasUnread = true;
        scansLeft = MOST_SCANS;
      }
    }
    return new Totals(biller.done(), state.rejections(), !hasUnread && !biller.hasWaiting());
  }

  /** Returns whether lines may be left. */
  boolean read(boolean isLast) throws IOException {
    Set<String> before = problems;
    LogScanner.Outcome outcome = new LogScanner(listing, state, isLast).scan();
    problems = outcome.problems();
    problems.stream().filter(problem -> !before.contains(problem)).forEach(notices);
    return outcome.shouldRepeat();
  }

  /** Returns whether another step is worth taking at once. */
  private boolean billFurther() throws IOException, InterruptedException {
    int untried = state.untried().size();
    return (bill() && biller.hasWaiting())
        || (state.untried().size() < untried && !state.untried().isEmpty());
  }

  private long decided() {
    return biller.done() + state.rejections();
  }

  /** Returns whether any line was decided. */
  boolean bill() throws IOException, InterruptedException {
    long before = decided();
    biller.step();
    if (biller.lastRefusal() != null && System.nanoTime() - nextNoticeNanos >= 0) {
      nextNoticeNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
      String full = state.isFull() ? ", and are so many that the log is not being read" : "";
      notices.accept("Lines wait for the cluster" + full + ": " + biller.lastRefusal());
    }
    return decided() > before;
  }

  /** For a process that is told to end. Any thread may call it. */
  public void stopSending() {
    biller.stop();
  }

  @Override
  public void close() throws IOException {
    stopSending();
    state.close();
  }
}
