package io.tallyhall.cli.accesslog;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends the waiting lines. Those that stay undecided go round, and hold up no others. */
public final class Biller {
  /** Of new batches, and as many of those that have been tried. */
  private static final int BATCHES_AT_ONCE = 8;

  private static final Set<String> DONE = Set.of("committed", "refunded");
  private static final Set<String> NOTHING_DONE_YET = Set.of("busy", "moving", "unauthorized");

  /** Any number of threads may call it. */
  public interface Cluster {
    /** Throws only if nothing was done, and trying again cannot help. */
    Reply send(List<ObjectNode> requests) throws IOException;
  }

  /**
   * @param answers one for each request
   * @param hasDoubt whether an attempt beside the answered one may have taken effect
   */
  public record Reply(List<JsonNode> answers, boolean hasDoubt) {}

  private final StateFolder state;
  private final Cluster cluster;
  private final Queue<Path> tried = new ConcurrentLinkedQueue<>();
  private final AtomicLong done = new AtomicLong();
  private volatile @Nullable String lastRefusal;

  Biller(StateFolder state, Cluster cluster) {
    this.state = state;
    this.cluster = cluster;
  }

  /** The lines that this run has seen billed or refunded. */
  long done() {
    return done.get();
  }

  boolean hasWaiting() {
    return !tried.isEmpty() || !state.untried().isEmpty();
  }

  /** Why the last step left a line waiting; null if it left none. */
  @Nullable String lastRefusal() {
    return lastRefusal;
  }

  /** Tries a few batches once. */
  void step() throws IOException, InterruptedException {
    lastRefusal = null;
    List<Path> batches = new ArrayList<>();
    for (Queue<Path> queue : List.of(state.untried(), tried)) {
      Stream.generate(queue::poll)
          .limit(Math.min(BATCHES_AT_ONCE, queue.size()))
          .forEach(batches::add);
    }
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Path> sent :
          batches.stream().map(batch -> threads.submit(() -> send(batch))).toList()) {
        sent.get();
      }
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      throw new IOException(cause.getMessage(), cause);
    }
  }

  private Path send(Path batch) throws IOException {
    List<WaitingLine> lines = state.readBatch(batch);
    Instant now = Instant.now();
    List<WaitingLine> sent = lines.stream().map(line -> line.sentAt(now)).toList();
    if (!sent.equals(lines)) {
      state.replaceBatch(batch, sent);
    }
    Reply reply;
    try {
      reply = cluster.send(sent.stream().map(WaitingLine::request).toList());
    } catch (IOException refused) {
      state.replaceBatch(batch, lines);
      throw refused;
    }
    List<WaitingLine> left = new ArrayList<>();
    List<Rejection> rejected = new ArrayList<>();
    for (int i = 0; i < lines.size(); i++) {
      String status = reply.answers.get(i).path("status").asText();
      String why = status + ": " + reply.answers.get(i).path("message").asText();
      if (DONE.contains(status)) {
        done.incrementAndGet();
      } else if (status.equals("unknown") || NOTHING_DONE_YET.contains(status)) {
        left.add((status.equals("unknown") || reply.hasDoubt ? sent : lines).get(i));
        lastRefusal = why;
      } else {
        rejected.add(lines.get(i).rejected(why));
      }
    }
    state.reject(rejected);
    if (!left.equals(sent)) {
      state.replaceBatch(batch, left);
    }
    if (!left.isEmpty()) {
      tried.add(batch);
    }
    return batch;
  }
}
