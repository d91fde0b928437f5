package io.tallyhall.cli.accesslog;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Bills a key anew once it has forgotten it, as a real cluster does, unless the call is dated. */
final class ForgetfulCluster implements Biller.Cluster {
  enum Health {
    WELL,
    AWAY,
    BUSY,
    LOSES_ANSWERS,
    KILLS_THE_CALLER
  }

  volatile Health health = Health.WELL;

  private final List<String> bills = new ArrayList<>();
  private final Set<String> remembered = new HashSet<>();
  private long remembersSinceMs;
  private long restoredAtMs;

  synchronized List<String> bills() {
    return List.copyOf(bills);
  }

  synchronized void forgetAllKeys() {
    remembered.clear();
    remembersSinceMs = nextMillisecond();
  }

  /** From a backup that has only the first so many bills. */
  synchronized void restore(int kept) {
    List<String> lost = bills.subList(kept, bills.size());
    lost.forEach(remembered::remove);
    lost.clear();
    restoredAtMs = nextMillisecond();
  }

  static long nextMillisecond() {
    long next = System.currentTimeMillis() + 1;
    while (System.currentTimeMillis() < next) {
      Thread.onSpinWait();
    }
    return next;
  }

  @Override
  public synchronized Biller.Contact reach(long epoch) {
    return new Biller.Contact(restoredAtMs, health == Health.AWAY ? "away" : null);
  }

  @Override
  public synchronized Biller.Reply send(List<ObjectNode> requests) {
    Health now = health;
    boolean refuses = now == Health.AWAY || now == Health.BUSY;
    List<JsonNode> answers =
        requests.stream()
            .map(request -> refuses ? answer("busy", "") : decide(request))
            .map(answer -> now == Health.LOSES_ANSWERS ? answer("unknown", "") : answer)
            .toList();
    if (now == Health.KILLS_THE_CALLER) {
      throw new IllegalStateException("killed");
    }
    return new Biller.Reply(answers, false);
  }

  private JsonNode decide(ObjectNode request) {
    String key = request.path("key").asText();
    long sentMs =
        request.has("first_sent_at")
            ? Instant.parse(request.get("first_sent_at").asText()).toEpochMilli()
            : Long.MAX_VALUE;
    if (remembered.contains(key)) {
      return answer("committed", "");
    } else if (sentMs < remembersSinceMs) {
      return answer("too_old", "first_sent_at is older than keys are remembered");
    } else if (sentMs < restoredAtMs) {
      return answer("too_old", "first_sent_at is before a restore, so this key may have been used");
    }
    remembered.add(key);
    bills.add(key);
    return answer("committed", "");
  }

  private static JsonNode answer(String status, String message) {
    return JsonNodeFactory.instance.objectNode().put("status", status).put("message", message);
  }
}
