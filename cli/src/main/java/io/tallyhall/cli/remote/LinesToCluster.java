package io.tallyhall.cli.remote;

import static java.util.stream.Gatherers.windowFixed;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.cli.accesslog.Biller;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The calls of {@code bill-log}. Each tries every address at most once, since its lines count as
 * sent for as long as it lasts.
 */
final class LinesToCluster implements Biller.Cluster {
  private static final long FRESH_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** What a node says of a body that a slow link could not carry in time. */
  private static final String TOO_SLOW = "must each arrive within";

  private static final long SLOW_NANOS = TimeUnit.MINUTES.toNanos(10);
  private static final int LINES_IF_SLOW = 100;
  private static final int CALLS_IF_SLOW = 4;

  private final Endpoints endpoints;
  private final Semaphore slowCalls = new Semaphore(CALLS_IF_SLOW, true);
  private volatile long slowUntilNanos = System.nanoTime();
  private volatile long leastEpoch;
  private volatile long staleAtNanos = System.nanoTime();

  LinesToCluster(Endpoints endpoints) {
    this.endpoints = endpoints;
  }

  @Override
  public Biller.Contact reach(long epoch) {
    leastEpoch = epoch;
    if (System.nanoTime() - staleAtNanos >= 0) {
      try {
        var _ = attempts(Call.Kind.READ, "GET", "/health/serving", null).run();
        staleAtNanos = System.nanoTime() + FRESH_NANOS;
      } catch (IOException e) {
        return new Biller.Contact(epoch, String.valueOf(e.getMessage()));
      } catch (InterruptedException e) {
        return new Biller.Contact(epoch, String.valueOf(Api.interrupted(e).getMessage()));
      }
    }
    leastEpoch = Math.max(epoch, endpoints.highestEpoch());
    return new Biller.Contact(leastEpoch, null);
  }

  @Override
  public Biller.Reply send(List<ObjectNode> requests) throws IOException {
    if (System.nanoTime() - slowUntilNanos >= 0) {
      return sendAsOne(requests);
    }
    List<JsonNode> answers = new ArrayList<>();
    boolean hasDoubt = false;
    for (List<ObjectNode> piece : requests.stream().gather(windowFixed(LINES_IF_SLOW)).toList()) {
      slowCalls.acquireUninterruptibly();
      try {
        Biller.Reply reply = sendAsOne(piece);
        answers.addAll(reply.answers());
        hasDoubt |= reply.hasDoubt();
      } catch (IOException refused) {
        if (answers.isEmpty()) {
          throw refused;
        }
        answers.addAll(Collections.nCopies(piece.size(), busy(refused)));
      } finally {
        slowCalls.release();
      }
    }
    return new Biller.Reply(answers, hasDoubt);
  }

  private Biller.Reply sendAsOne(List<ObjectNode> requests) throws IOException {
    ObjectNode body = Api.body();
    body.putArray("requests").addAll(requests);
    Attempts attempts = attempts(Call.Kind.DECISION, "POST", "/v1/batch", body);
    JsonNode failure;
    try {
      List<JsonNode> answers = attempts.run().path("answers").valueStream().toList();
      if (answers.size() != requests.size()) {
        throw new IllegalArgumentException("the answer is no batch's; is --url a Tallyhall node?");
      }
      return new Biller.Reply(answers, attempts.inDoubt());
    } catch (Api.Refusal refusal) {
      boolean isTooSlow = String.valueOf(refusal.getMessage()).contains(TOO_SLOW);
      if (isTooSlow) {
        slowUntilNanos = System.nanoTime() + SLOW_NANOS;
      } else if (Stream.of("busy", "moving", "unknown").noneMatch(refusal::is)) {
        throw refusal;
      }
      failure = refusal.is("invalid") ? busy(refusal) : refusal.answer;
    } catch (IOException neverSent) {
      failure = busy(neverSent);
    } catch (InterruptedException e) {
      throw new IllegalStateException(Api.interrupted(e));
    }
    staleAtNanos = System.nanoTime();
    return new Biller.Reply(Collections.nCopies(requests.size(), failure), false);
  }

  private static JsonNode busy(IOException cause) {
    return Api.body().put("status", "busy").put("message", cause.getMessage());
  }

  private Attempts attempts(Call.Kind kind, String method, String path, @Nullable JsonNode body) {
    Map<String, String> headers = Map.of(Endpoints.EPOCH_HEADER, Long.toString(leastEpoch));
    return new Attempts(endpoints, new Call(kind, method, path, headers, body)).inOneRound();
  }
}
