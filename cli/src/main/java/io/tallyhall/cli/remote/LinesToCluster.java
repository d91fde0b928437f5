package io.tallyhall.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.cli.accesslog.Biller;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The calls of {@code bill-log}. Each tries every address at most once, since its lines count as
 * sent for as long as it lasts.
 */
final class LinesToCluster implements Biller.Cluster {
  private static final long FRESH_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Endpoints endpoints;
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
      if (Stream.of("busy", "moving", "unknown").noneMatch(refusal::is)) {
        throw refusal;
      }
      failure = refusal.answer;
    } catch (IOException neverSent) {
      failure = Api.body().put("status", "busy").put("message", neverSent.getMessage());
    } catch (InterruptedException e) {
      throw new IllegalStateException(Api.interrupted(e));
    }
    staleAtNanos = System.nanoTime();
    return new Biller.Reply(Collections.nCopies(requests.size(), failure), false);
  }

  private Attempts attempts(Call.Kind kind, String method, String path, @Nullable JsonNode body) {
    Map<String, String> headers = Map.of(Endpoints.EPOCH_HEADER, Long.toString(leastEpoch));
    return new Attempts(endpoints, new Call(kind, method, path, headers, body)).inOneRound();
  }
}
