import java.util.ArrayList;
import io.tallyhall.client.LimitOverride;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Field;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Op;
import io.tallyhall.api.ListSubjects;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.Position;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.api.Request;
import io.tallyhall.client.ClientSettings;
import io.tallyhall.client.Decision;
import io.tallyhall.client.RefusedException;
import io.tallyhall.client.Reservation;
import io.tallyhall.client.TallyhallClient;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import io.tallyhall.api.FeedPage;
import io.tallyhall.api.FeedSelection;
import io.tallyhall.api.HistoryPage;
import io.tallyhall.api.Labels;
import io.tallyhall.api.ReadHistory;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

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
      case "scope" ->
          fields.has("cancel_after_ms") ? cancel(client, fields) : scope(client, fields);
      case "usage" ->
          json(client.send(new Request.ReadUsage(workspace, null, fields.has("include_deleted"))));
      case "put_plan" -> {
        long size = fields.at("/limits/tokens/limit").asLong();
        var limit = new PlanLimit("tokens", LimitSpec.of("tokens", PeriodKind.LIFETIME), size);
        yield json(client.putPlan(Plan.of(workspace, limit), false));
      }
      case "plan" -> json(client.plan(workspace));
      case "grants" -> json(client.grants(workspace, name));
      case "take_back" -> json(client.takeBack(workspace, name, fields.path("key").asText()));
      case "plans" -> json(client.plans());
      case "apply_plan" -> json(client.applyPlan(workspace));
      case "delete_plan" -> json(client.deletePlan(workspace));
      case "put_workspace" -> {
        WorkspaceEdit edit = WorkspaceEdit.NONE.suspending(fields.path("suspended").asBoolean());
        yield json(client.putWorkspace(workspace, edit.onPlan(fields.path("plan").textValue())));
      }
      case "workspace" -> json(client.workspace(workspace));
      case "delete_workspace" -> json(client.deleteWorkspace(workspace, false));
      case "put_limit" -> {
        LimitSpec spec =
            LimitSpec.of(
                name, PeriodKind.valueOf(fields.path("period").asText().toUpperCase(Locale.ROOT))).withPer(Per.valueOf(fields.path("per").asText("workspace").toUpperCase(Locale.ROOT)));
        spec = spec.withEvery(fields.path("every").asInt(1)).withSliding(fields.has("sliding"));
        spec = spec.withRollover(fields.path("rollover").asLong());
        long[] percentages = fields.path("alert_at").valueStream().mapToLong(JsonNode::asLong).toArray();
        spec = spec.withSoft(fields.has("soft")).withAlertAt(percentages);
        spec = fields.has("alert_below") ? spec.withAlertBelow(fields.path("alert_below").asLong()) : spec;
        long size = fields.path("limit").asLong();
        Field[] given = Stream.of(Field.values()).filter(it -> fields.has(it.toString())).toArray(Field[]::new);
        yield json(
            fields.has("replace")
                ? client.replaceLimit(workspace, name, spec, size, given)
                : client.putLimit(workspace, name, spec, size, given));
      }
      case "override_limit" -> {
        Long size = fields.hasNonNull("limit") ? fields.path("limit").asLong() : null;
        yield json(client.overrideLimit(workspace, party(fields), name, size));
      }
      case "override_limits" -> {
        List<LimitOverride> overrides = new ArrayList<>();
        for (JsonNode each : fields.path("overrides")) {
          Long size = each.hasNonNull("limit") ? each.path("limit").asLong() : null;
          overrides.add(new LimitOverride(party(each), each.path("name").asText(), size));
        }
        ObjectNode made = JSON.createObjectNode().put("status", "ok");
        client.overrideLimits(workspace, overrides).forEach(each -> made.withArray("answers").add(json(each)));
        yield made;
      }
      case "members" -> {
        Position from = fields.has("cursor") ? JSON.convertValue(fields.path("cursor"), Position.class) : null;
        yield json(client.members(workspace, fields.path("subject").asText(), from, fields.path("page_size").asInt()));
      }
      case "subject_usage" -> json(client.usage(workspace, party(fields)));
      case "subjects" -> json(client.send(new ListSubjects(workspace, Position.home(workspace), 100)));
      case "refund" -> json(client.refund(workspace, fields.path("key").asText(), amounts(fields)).answer());
      case "report" -> {
        String key = fields.path("key").asText();
        Duration ttl = Duration.ofMillis(fields.path("ttl_ms").asLong());
        Decision decision =
            fields.has("final")
                ? client.finalReport(workspace, key, amounts(fields))
                : client.report(workspace, key, amounts(fields), ttl);
        yield json(decision.answer());
      }
      case "invoice" -> json(client.invoice(workspace, Instant.parse(fields.path("ended_from").asText()), Instant.parse(fields.path("ended_before").asText())));
case "feed" -> json(client.feed(new FeedSelection(workspace, 1, 1), fields.path("cursor").textValue()));
case "history" -> json(client.history(workspace, ReadHistory.Step.DAY, fields.path("group").asText()));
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
    Request.Decide reserve = request(Op.RESERVE, fields);
    try {
      if (fields.has("include_usage")) {
        ArrayNode remaining = result.putArray("remaining");
        Reservation ended =
            client.withReservationAndUsage(
                reserve,
                hold -> {
                  remaining.add(remaining(hold));
                  return work(client, hold, fields, result);
                });
        remaining.add(remaining(ended));
      } else if (fields.has("logs")) {
        Reservation ended =
            client.withReservation(reserve, hold -> work(client, hold, fields, result));
        result.putPOJO("log", ended.logLines()).put("decided_at", ended.decidedAt().toString());
      } else if (fields.has("streams")) {
        client.withStreamReservation(reserve, hold -> work(client, hold, fields, result));
      } else {
        client.withReservation(reserve, hold -> work(client, hold, fields, result));
      }
      return result.put("status", "returned");
    } catch (RefusedException e) {
      return result.put("status", word(e.decision().status()));
    } catch (InterruptedException e) {
      return result.put("status", "failed");
    }
  }

  private static Reservation work(
      TallyhallClient client, Reservation hold, JsonNode fields, ObjectNode result)
      throws InterruptedException {
    result.put("ran", true);
    for (JsonNode step : fields.path("steps")) {
      switch (step.asText()) {
        case "use" -> hold.use("tokens", 1);
        case "request" -> hold.use("requests", 1);
        case "drain" -> Runtime.getRuntime().addShutdownHook(new Thread(() -> drain(hold)));
        case "extend" -> hold.extend(Duration.ofSeconds(90));
        case "wait" -> waitAt(Path.of(fields.path("gate").asText()));
        case "stream", "spin" ->
            workForEver(hold, Path.of(fields.path("gate").asText(), "work"), step.asText());
        case "close" -> client.close();
        case "twin" ->
            result.set("twin", scope(client, fields.<ObjectNode>deepCopy().without("steps")));
        default -> throw new InterruptedException();
      }
    }
    return hold;
  }

  /** A token every 10 ms, each with a byte in the file. */
  private static void workForEver(Reservation hold, Path marks, String how)
      throws InterruptedException {
    try (OutputStream file = Files.newOutputStream(marks)) {
      while (true) {
        hold.use("tokens", 1);
        file.write('.');
        long until = System.nanoTime() + 10_000_000;
        Thread.sleep(how.equals("stream") ? 10 : 0);
        while (System.nanoTime() < until) {
          Thread.onSpinWait();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Counts after the client's own hook has settled, and does not close the client. */
  private static void drain(Reservation hold) {
    new CompletableFuture<>().completeOnTimeout(null, 3, TimeUnit.SECONDS).join();
    hold.use("tokens", 1);
  }

  private static JsonNode cancel(TallyhallClient client, JsonNode fields) {
    ObjectNode result = JSON.createObjectNode().put("ran", false);
    return client
        .withReservationAsync(
            request(Op.RESERVE, fields),
            hold -> CompletableFuture.completedFuture(result.put("ran", true)))
        .orTimeout(fields.path("cancel_after_ms").asLong(), TimeUnit.MILLISECONDS)
        .handle(
            (value, failure) -> result.put("status", failure == null ? "returned" : "cancelled"))
        .join();
  }

  private static void waitAt(Path gate) throws InterruptedException {
    gate.resolve("reached").toFile().mkdir();
    while (!Files.exists(gate.resolve("open"))) {
      Thread.sleep(10);
    }
  }

  private static long remaining(Reservation hold) {
    return hold.usage().limits().stream()
        .filter(limit -> limit.name().equals("tokens"))
        .findFirst()
        .orElseThrow()
        .remaining();
  }

  private static Amounts amounts(JsonNode fields) {
    Map<String, Long> amounts = new HashMap<>();
    fields.path("amounts").forEachEntry((meter, amount) -> amounts.put(meter, amount.asLong()));
    return Amounts.of(amounts);
  }

  private static Request.Decide request(Op op, JsonNode fields) { Map<String, String> labels = new HashMap<>(); fields.path("labels").forEachEntry((name, value) -> labels.put(name, value.asText()));
    return new Request.Decide(
        op,
        fields.path("workspace").asText(),
        fields.path("key").asText(op == Op.CHECK ? "" : TallyhallClient.newKey(party(fields))),
        amounts(fields),
        fields.path("ttl_ms").asLong(),
        fields.has("finish_only"),
        0,
        fields.path("owner").asText()).labelled(Labels.of(labels)).by(party(fields));
  }

  private static Party party(JsonNode fields) {
    return Party.of(fields.path("subject").textValue(), fields.path("member").textValue());
  }

  /** The fields that the scenarios look at. */
  private static ObjectNode json(Answer answer) {
    ObjectNode json = JSON.createObjectNode().put("status", word(answer.status()));
    if (answer instanceof Answer.Allowed allowed) {
      json.put("replayed", allowed.replayed());
      json.put("hold", allowed.hold() == null ? null : word(allowed.hold().state()));
    } else if (answer instanceof Answer.Limit limit) {
      json.put("rollover", limit.spec().extras().rollover()).putPOJO("alert_at", limit.spec().extras().alertAt());
    } else if (answer instanceof Answer.Denied denied) {
      json.put("subject", denied.subject()).put("member", denied.member());
      json.put("retry_after_ms", denied.retryAfterMs());
    } else if (answer instanceof Answer.Members page) {
      ArrayNode members = json.putArray("members");
      page.members().forEach(each -> members.addObject().put("member", each.name()).putPOJO("usage", each.usage()).putPOJO("overrides", each.overrides()));
      json.putPOJO("subject_overrides", page.subjectOverrides()).putPOJO("next_cursor", page.next());
    } else if (answer instanceof Answer.Subjects page) {
      ArrayNode subjects = json.putArray("subjects");
      page.subjects().forEach(each -> subjects.addObject().put("subject", each.name()).putPOJO("usage", each.usage()));
    } else if (answer instanceof Answer.Committed committed) {
      json.putPOJO("shortfall", committed.shortfall().toMap());
    } else if (answer instanceof Answer.Reported reported) {
      json.putPOJO("amounts", reported.amounts().toMap());
    } else if (answer instanceof Answer.Refunded refunded) {
      json.putPOJO("amounts", refunded.amounts().toMap()).putPOJO("returned", refunded.returned());
    } else if (answer instanceof Answer.Found found) {
      json.put("decision", word(found.decision())).putPOJO("amounts", found.amounts().toMap());
      json.putPOJO("reported", found.reported().isEmpty() ? null : found.reported().toMap());
    } else if (answer instanceof Answer.Usage usage) {
      ArrayNode rows = json.putArray("usage");
      usage.limits().forEach(row -> rows.add(JSON.<ObjectNode>valueToTree(row).put("in_window", row.inWindow())));
    } else if (answer instanceof FeedPage page) {
ArrayNode rows = json.put("next_cursor", page.nextCursor()).putArray("rows");
page.rows().forEach(row -> rows.addObject().put("key", row.key()).putPOJO("amounts", row.amounts().toMap()).putPOJO("labels", row.labels().toMap()));
} else if (answer instanceof HistoryPage page) {
ArrayNode rows = json.putArray("history");
page.rows().forEach(row -> rows.addObject().putPOJO("amounts", row.amounts()).putPOJO("labels", row.labels().toMap())); }
    return json;
  }

  private static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
