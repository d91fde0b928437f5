import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Op;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.client.ClientSettings;
import io.tallyhall.client.Decision;
import io.tallyhall.client.RefusedException;
import io.tallyhall.client.TallyhallClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Scanner;

/** Makes the scenarios' calls through the Java client. */
final class Driver {
  private static final ObjectMapper JSON = new ObjectMapper();

  public static void main(String[] arguments) throws Exception {
    ClientSettings shared =
        ClientSettings.of(List.of(System.getenv("NODES").split(",")))
            .withAuthority(Path.of(System.getenv("CA")));
    Map<ClientSettings, TallyhallClient> clients = new HashMap<>();
    for (Scanner lines = new Scanner(System.in); lines.hasNextLine(); ) {
      JsonNode fields = JSON.readTree(lines.nextLine());
      ClientSettings settings =
          shared
              .withToken(fields.path("token").asText())
              .withTimeout(Duration.ofMillis(fields.path("timeout_ms").asLong()));
      try {
        System.out.println(run(clients.computeIfAbsent(settings, TallyhallClient::new), fields));
      } catch (InvalidRequestException e) {
        System.out.println(JSON.createObjectNode().put("status", "invalid").put("allowed", false));
      }
    }
  }

  private static JsonNode run(TallyhallClient client, JsonNode fields) {
    String call = fields.path("call").asText();
    String workspace = fields.path("workspace").asText();
    String name = fields.path("name").asText();
    return switch (call) {
      case "scope" -> scope(client, fields);
      case "usage" -> json(client.send(new Request.ReadUsage(workspace, null)));
      case "put_limit" -> {
        LimitSpec spec = LimitSpec.of(name, PeriodKind.LIFETIME);
        yield json(client.putLimit(workspace, name, spec, fields.path("limit").asLong()));
      }
      case "grant" -> {
        long amount = fields.path("amount").asLong();
        String key = fields.path("key").asText();
        yield json(client.send(new Request.Grant(workspace, name, key, amount)));
      }
      default -> {
        Request.Decide request = request(Op.valueOf(call.toUpperCase(Locale.ROOT)), fields);
        Decision decision =
            fields.has("include_usage") ? client.decideWithUsage(request) : client.decide(request);
        ObjectNode answer = json(decision.answer());
        answer.put("key", decision.key()).put("allowed", decision.allowed());
        yield answer.putPOJO("usage", decision.usage() == null ? null : decision.usage().limits());
      }
    };
  }

  private static JsonNode scope(TallyhallClient client, JsonNode fields) {
    ObjectNode result = JSON.createObjectNode().put("ran", false);
    try {
      return client.withReservation(
          request(Op.RESERVE, fields),
          hold -> {
            result.put("ran", true);
            for (JsonNode step : fields.path("steps")) {
              switch (step.asText()) {
                case "use" -> hold.use("tokens", 1);
                case "extend" -> hold.extend(Duration.ofSeconds(90));
                case "sleep" -> Thread.sleep(1_000);
                default -> throw new InterruptedException();
              }
            }
            return result.put("status", "returned");
          });
    } catch (RefusedException e) {
      return result.put("status", word(e.decision().status()));
    } catch (InterruptedException e) {
      return result.put("status", "failed");
    }
  }

  private static Request.Decide request(Op op, JsonNode fields) {
    Map<String, Long> amounts = new HashMap<>();
    fields.path("amounts").forEachEntry((meter, amount) -> amounts.put(meter, amount.asLong()));
    return new Request.Decide(
        op,
        fields.path("workspace").asText(),
        fields.path("key").asText(op == Op.CHECK ? "" : TallyhallClient.newKey()),
        Amounts.of(amounts),
        fields.path("ttl_ms").asLong(),
        fields.has("finish_only"),
        0);
  }

  /** The fields that the scenarios look at. */
  private static ObjectNode json(Answer answer) {
    ObjectNode json = JSON.createObjectNode().put("status", word(answer.status()));
    if (answer instanceof Answer.Allowed allowed) {
      json.put("replayed", allowed.replayed());
      json.put("hold", allowed.hold() == null ? null : word(allowed.hold().state()));
    } else if (answer instanceof Answer.Committed committed) {
      json.putPOJO("shortfall", committed.shortfall().toMap());
    } else if (answer instanceof Answer.Found found) {
      json.put("decision", word(found.decision())).putPOJO("amounts", found.amounts().toMap());
    } else if (answer instanceof Answer.Usage usage) {
      json.putPOJO("usage", usage.limits());
    }
    return json;
  }

  private static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
