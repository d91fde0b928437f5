package io.tallyhall.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhall.api.Request;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's follow-ups. Each is written to a ring of files. The ring turns by reading its first
 * files, trying their calls once, and putting those that stay undecided at its back. So calls that
 * cannot be decided delay the others by one round at most.
 */
public final class Backlog {
  public static final String FOLDER = "follow-ups";

  private static final Logger log = LoggerFactory.getLogger(Backlog.class);

  /** With the longest names. */
  private static final int FOLLOW_UP_BYTES = 2_048;

  private static final int HEAP_BYTES_PER_BYTE = 32;
  private static final int MOST_PER_BATCH = 2_048;

  private record Unwritten(FollowUp call, CompletableFuture<Void> safe) {}

  private record Pass(
      List<Path> files,
      List<FollowUp> stored,
      int tried,
      CompletableFuture<Map<FollowUp, FollowUp>> left) {}

  public final LongAdder refunded = new LongAdder();
  public final LongAdder abandoned = new LongAdder();

  private final Map<Request.Decide, Unwritten> unwritten = new ConcurrentHashMap<>();
  private final long mostUnwritten;

  /** The workspaces whose last follow-up stayed undecided. It is emptied with the ring. */
  private final Set<String> stalled = ConcurrentHashMap.newKeySet();

  /** For a file, and the least for a pass, which has under twice as many. */
  private final int batchSize;

  private final FollowUpFiles files;
  private @Nullable Pass pass;
  private long nextWarningNanos = System.nanoTime();

  public Backlog(long heapBytes, Path dataFolder, LongSupplier freeDiskBytes) throws IOException {
    mostUnwritten = heapBytes / HEAP_BYTES_PER_BYTE / FOLLOW_UP_BYTES;
    batchSize = Math.clamp(mostUnwritten, 1, MOST_PER_BATCH);
    files = new FollowUpFiles(dataFolder.resolve(FOLDER), freeDiskBytes);
  }

  /** It is 0 only once every call has ended. */
  public long calls() {
    return unwritten.size() + files.calls();
  }

  public long storedBytes() {
    return files.bytes();
  }

  /** Completes once the call is on disk or has ended. Null if there is no room for it. */
  @Nullable CompletableFuture<Void> add(FollowUp call) {
    if (unwritten.size() >= mostUnwritten && !unwritten.containsKey(call.request())) {
      abandon(call, "there is no room in memory or on disk");
      return null;
    }
    return keep(call).safe;
  }

  /** For one that takes memory already. */
  void addAtStop(FollowUp call) {
    keep(call);
  }

  private Unwritten keep(FollowUp call) {
    return unwritten.computeIfAbsent(
        call.request(), _ -> new Unwritten(call, new CompletableFuture<>()));
  }

  boolean isStalled(String workspace) {
    return stalled.contains(workspace);
  }

  void noteStall(String workspace, boolean isStalled) {
    if (isStalled) {
      stalled.add(workspace);
    } else {
      stalled.remove(workspace);
    }
  }

  /** For a call that has been stored or has ended. */
  void strikeOff(FollowUp call) {
    Unwritten was = unwritten.remove(call.request());
    if (was != null) {
      was.safe.complete(null);
    }
  }

  private List<FollowUp> firstUnwritten(long most) {
    return unwritten.values().stream().limit(most).map(Unwritten::call).toList();
  }

  void abandon(FollowUp followUp, String why) {
    abandoned.increment();
    Request.Decide call = followUp.request();
    log.warn(
        "Gave up a gateway's call, since {}: op={} workspace={} key={} amounts={} subject={} member={}",
        why,
        call.op(),
        forLog(call.workspace()),
        forLog(call.key()),
        call.amounts(),
        forLog(call.party().subject()),
        forLog(call.party().member()));
  }

  private static String forLog(@Nullable String name) {
    return URLEncoder.encode(Objects.requireNonNullElse(name, ""), UTF_8);
  }

  /** Waits for the disk. What it fails to write is kept for the next call. */
  public synchronized void flush() {
    try {
      for (long i = Math.ceilDiv(unwritten.size(), batchSize); i > 0; i--) {
        List<FollowUp> batch = firstUnwritten(batchSize);
        if (!batch.isEmpty()) {
          files.append(batch);
          batch.forEach(this::strikeOff);
        }
      }
    } catch (IOException e) {
      warnOnceAMinute(e);
    }
  }

  /** Waits for the disk, but not for the cluster. Call it again and again. */
  public synchronized void turnRing(ClusterLink cluster) {
    if (pass != null && pass.left.isDone()) {
      pass = end(pass, cluster);
    }
    if (pass == null && files.count() > 0) {
      pass = begin(cluster);
    } else if (calls() == 0) {
      stalled.clear();
    }
  }

  private Pass begin(ClusterLink cluster) {
    List<Path> read = new ArrayList<>();
    List<FollowUp> stored = new ArrayList<>();
    for (int i = files.count(); i > 0 && stored.size() < batchSize; i--) {
      Path file = files.first();
      try {
        stored.addAll(files.read(file));
        read.add(file);
      } catch (NoSuchFileException | RuntimeException e) {
        abandoned.increment();
        log.error("The gateways' calls in {} are lost, since it is damaged or gone", file, e);
        setAside(file);
      } catch (IOException e) {
        warnOnceAMinute(e);
      }
    }
    return tryOnce(read, stored, stored, cluster);
  }

  private void setAside(Path file) {
    try {
      files.setAside(file);
    } catch (IOException e) {
      warnOnceAMinute(e);
    }
  }

  private Pass tryOnce(
      List<Path> read, List<FollowUp> stored, List<FollowUp> calls, ClusterLink cluster) {
    return new Pass(read, stored, calls.size(), FollowUpTries.of(calls, cluster, this));
  }

  /** Returns the pass that must follow, if any. */
  private @Nullable Pass end(Pass done, ClusterLink cluster) {
    List<FollowUp> left = List.copyOf(done.left.join().values());
    try {
      if (done.files.size() > 1 || left.isEmpty() || !left.equals(done.stored)) {
        files.replace(done.files, left, batchSize);
      }
      return null;
    } catch (IOException e) {
      warnOnceAMinute(e);
      // The files stay whole, so on a full disk only a pass that ends all their calls frees them.
      return left.size() < done.tried ? tryOnce(done.files, done.stored, left, cluster) : null;
    }
  }

  /** From now on, also tries the calls that a failed or stuck disk has not taken for a while. */
  public void tryUnwritten(ClusterLink cluster) {
    List<FollowUp> seen = firstUnwritten(mostUnwritten);
    cluster.after(
        FollowUpTries.SENDING_MS,
        () -> {
          List<FollowUp> overdue =
              seen.stream().filter(call -> unwritten.containsKey(call.request())).toList();
          var _ =
              FollowUpTries.of(overdue, cluster, this)
                  .thenAccept(
                      left -> {
                        overdue.stream()
                            .filter(call -> !left.containsKey(call))
                            .forEach(this::strikeOff);
                        tryUnwritten(cluster);
                      });
        });
  }

  /** The last flush of the process. */
  public synchronized void close() {
    files.noteLastChance();
    flush();
    if (storedBytes() > 0) {
      log.warn("Gateways' calls wait in {}/, until this node runs again", FOLDER);
    }
    unwritten.values().forEach(each -> abandon(each.call, "the node stops and cannot store it"));
    unwritten.clear();
  }

  private void warnOnceAMinute(IOException failure) {
    if (System.nanoTime() - nextWarningNanos >= 0) {
      nextWarningNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
      log.warn("Cannot keep the gateways' unfinished calls on disk", failure);
    }
  }
}
