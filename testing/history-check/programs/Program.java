import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Party;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.client.ClientSettings;
import io.tallyhall.client.PriceList;
import io.tallyhall.client.RefusedException;
import io.tallyhall.client.ScopeTerms;
import io.tallyhall.client.TallyhallClient;
import io.tallyhall.client.Unchecked;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Makes the call on each line of its input through the Java client, and prints the answer. */
record Program(TallyhallClient client, JsonNode call, ObjectNode out) {
  private static final String METER = "tokens";

  public static void main(String[] arguments) throws IOException {
    var seeds = ClientSettings.of(List.of(arguments[0].split(",")));
    var cap = Amounts.of(METER, Long.parseLong(arguments[2]));
    var unchecked = seeds.withUnchecked(Unchecked.keptIn(Path.of(arguments[1]), cap));
    var clients = new HashMap<Integer, TallyhallClient>();
    var input = new BufferedReader(new InputStreamReader(System.in));
    var json = new ObjectMapper();
    try (var threads = Executors.newCachedThreadPool()) {
      for (String line; (line = input.readLine()) != null; ) {
        JsonNode call = json.readTree(line);
        var client =
            clients.computeIfAbsent(
                call.get("timeout_ms").asInt(),
                ms ->
                    new TallyhallClient(
                        (ms < 1000 ? seeds : unchecked).withTimeout(Duration.ofMillis(ms))));
        threads.execute(new Program(client, call, json.createObjectNode())::answer);
      }
    }
    clients.values().forEach(TallyhallClient::close);
  }

  private void answer() {
    try {
      switch (text("op")) {
        case "scope" -> scope();
        case "flood" -> flood();
        default -> decide();
      }
    } catch (InterruptedException | RuntimeException failure) {
      out.put("status", "threw").put("message", failure.toString());
    }
    System.out.println(out.set("id", call.get("id")).toString());
  }

  private void decide() {
    JsonNode amounts = call.get("amounts");
    var request =
        new Request.Decide(
            Op.valueOf(text("op").toUpperCase(Locale.ROOT)),
            text("workspace"),
            text("key"),
            amounts == null ? Amounts.NONE : Amounts.of(METER, amounts.get(METER).asLong()),
            call.path("ttl_ms").asLong(),
            call.path("finish_only").asBoolean(),
            Instant.parse(text("first_sent_at")).toEpochMilli());
    if (call.has("subject")) {
      request = request.by(Party.of(text("subject")));
    }
    Answer answer = call.has("send") ? client.send(request) : client.decide(request).answer();
    out.put("status", name(answer.status())).put("replayed", answer.replayed());
    switch (answer) {
      case Answer.Allowed allowed -> {
        putInstant("decided_at", allowed.decidedAtMs());
        if (allowed.hold() != null) {
          out.put("hold", name(allowed.hold().state()));
          putInstant("expires_at", allowed.hold().expiresAtMs());
        }
      }
      case Answer.Denied denied -> putInstant("decided_at", denied.decidedAtMs());
      case Answer.Extended extended -> putInstant("expires_at", extended.expiresAtMs());
      case Answer.Retry retry -> out.put("message", retry.message());
      default -> {}
    }
  }

  private void scope() throws InterruptedException {
    Amounts step = Amounts.of(METER, call.get("step").asLong());
    var prices = Map.of("model", Amounts.of(METER, call.get("price").asLong()));
    var terms =
        ScopeTerms.of(text("workspace"), step)
            .withTtl(Duration.ofMillis(call.get("ttl_ms").asLong()))
            .uncheckedAfter(Duration.ofMillis(call.get("wait_ms").asLong()))
            .priced(new PriceList("money", "1", prices).of("model"))
            .growingBy(step);
    out.put("status", "ok").put("done", 0);
    try {
      client.withStreamReservation(
          terms,
          hold -> {
            out.put("key", hold.key()).put("unchecked", hold.unchecked());
            for (JsonNode chunk : call.get("chunks")) {
              out.put("done", out.get("done").asLong() + chunk.asLong());
              hold.use(METER, chunk.asLong());
              Thread.sleep(call.get("pause_ms").asLong());
            }
            return hold;
          });
    } catch (RefusedException refused) {
      out.put("status", name(refused.decision().status()));
    }
  }

  /** Many charges at once. Each key's outcome is one letter, since a line for each is too slow. */
  private void flood() {
    long now = System.currentTimeMillis();
    Amounts one = Amounts.of("calls", 1);
    var outcomes =
        IntStream.range(0, call.get("count").asInt())
            .mapToObj(i -> Request.Decide.charge(text("workspace"), text("key") + "/" + i, one))
            .map(charge -> follow(charge.firstSentAt(now), false))
            .toList();
    var letters = new StringBuilder();
    outcomes.forEach(outcome -> letters.append(outcome.join()));
    out.put("status", "ok").put("outcomes", letters.toString());
  }

  /** Gives up at a refusal, unless an earlier attempt is in doubt. */
  private CompletableFuture<Character> follow(Request.Decide charge, boolean inDoubt) {
    return client
        .sendAsync(charge)
        .thenCompose(
            answer -> {
              if (answer.status() == Status.UNKNOWN || inDoubt && answer instanceof Answer.Retry) {
                var later = CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS);
                return CompletableFuture.supplyAsync(() -> follow(charge, true), later)
                    .thenCompose(next -> next);
              }
              char allowed = answer.replayed() ? 'r' : 'a';
              char other = answer instanceof Answer.Retry ? 'b' : '?';
              return CompletableFuture.completedFuture(
                  answer.status() == Status.ALLOWED ? allowed : other);
            });
  }

  private String text(String field) {
    return call.get(field).asText();
  }

  private void putInstant(String field, long ms) {
    out.put(field, Instant.ofEpochMilli(ms).toString());
  }

  private static String name(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
