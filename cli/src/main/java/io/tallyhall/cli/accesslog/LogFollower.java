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

  /**
   * @param isComplete false if lines still wait, or a file could not be read
   */
  public record Totals(long billed, long rejected, boolean isComplete) {}

  private final LogListing listing;
  private final StateFolder state;
  private final Biller biller;
  private final Consumer<String> notices;
  private Set<String> unreadable = Set.of();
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
    state = new StateFolder(folder, mostWaitingBytes, notices);
    biller = new Biller(state, cluster);
  }

  /** Ends only by throwing. */
  public void follow() throws IOException, InterruptedException {
    while (true) {
      read(false);
      boolean hasDecided = bill();
      if (state.untried().isEmpty() && !(hasDecided && biller.hasWaiting())) {
        Thread.sleep(POLL_MS);
      }
    }
  }

  /** Bills what the files have now. It gives up once nothing has been decided for that long. */
  public Totals catchUp(Duration patience) throws IOException, InterruptedException {
    boolean hasUnread = true;
    long decidedAtNanos = System.nanoTime();
    while ((hasUnread || biller.hasWaiting())
        && System.nanoTime() - decidedAtNanos < patience.toNanos()) {
      if (hasUnread) {
        read(true);
        hasUnread = state.isFull();
        decidedAtNanos = hasUnread ? decidedAtNanos : System.nanoTime();
      }
      if (bill()) {
        decidedAtNanos = System.nanoTime();
      } else if (biller.hasWaiting() && state.untried().isEmpty()) {
        Thread.sleep(POLL_MS);
      }
    }
    boolean isComplete = !hasUnread && !biller.hasWaiting() && unreadable.isEmpty();
    return new Totals(biller.done(), state.rejections(), isComplete);
  }

  void read(boolean isLast) throws IOException {
    Set<String> before = unreadable;
    unreadable = new LogScanner(listing, state, isLast).scan();
    unreadable.stream().filter(problem -> !before.contains(problem)).forEach(notices);
  }

  /** Returns whether any line was decided. */
  boolean bill() throws IOException, InterruptedException {
    long before = biller.done() + state.rejections();
    biller.step();
    if (biller.lastRefusal() != null && System.nanoTime() - nextNoticeNanos >= 0) {
      nextNoticeNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
      String full = state.isFull() ? ", and are so many that the log is not being read" : "";
      notices.accept("Lines wait for the cluster" + full + ": " + biller.lastRefusal());
    }
    return biller.done() + state.rejections() > before;
  }

  @Override
  public void close() throws IOException {
    state.close();
  }
}
