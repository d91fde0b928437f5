package io.tallyhall.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.cli.billing.WrittenAmount;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The calls about one key, for scripts and for support. Each may safely be run again. */
public final class KeyCommands {
  private static final String AMOUNT = "METER=AMOUNT";

  private KeyCommands() {}

  static final class LabelOptions {
    @Option(
        names = "--label",
        paramLabel = "NAME=VALUE",
        description = "For its line item; repeatable.")
    Map<String, String> byName = new LinkedHashMap<>();

    ObjectNode addTo(ObjectNode body) {
      byName.forEach((name, value) -> body.withObjectProperty("labels").put(name, value));
      return body;
    }
  }

  abstract static class OnKey extends RemoteCommand {
    @Parameters(index = "0", paramLabel = "WORKSPACE")
    String workspace = "";

    @Parameters(index = "1", paramLabel = "KEY")
    String key = "";

    ObjectNode body(List<String> amounts) {
      return with(Api.body().put("workspace", workspace).put("key", key), "amounts", amounts);
    }

    static ObjectNode with(ObjectNode body, String field, List<String> amounts) {
      for (String amount : amounts) {
        String[] parts = amount.split("=", 2);
        if (parts.length < 2 || body.withObjectProperty(field).has(parts[0])) {
          throw new IllegalArgumentException(amount + " must be " + AMOUNT + ", each meter once");
        }
        body.withObjectProperty(field).put(parts[0], WrittenAmount.parse(parts[0], parts[1], ""));
      }
      return body;
    }

    @Override
    void show(JsonNode answer, PrintWriter out) {
      TextTable.print(
          out,
          List.of(answer),
          "status",
          "billed",
          "returned",
          "shortfall",
          "hold",
          "expires_at",
          "replayed");
    }
  }

  /** A call that may be the first under its key. */
  abstract static class OnNewKey extends OnKey {
    @Option(
        names = "--subject",
        paramLabel = "SUBJECT",
        description = "Whose own limits apply too.")
    @Nullable String subject;

    @Option(
        names = "--member",
        paramLabel = "MEMBER",
        description = "One of the subject's members.")
    @Nullable String member;

    @Override
    ObjectNode body(List<String> amounts) {
      return super.body(amounts).put("subject", subject).put("member", member);
    }
  }

  @Command(name = "lookup", description = "Shows what was decided for a key. Changes nothing.")
  public static final class Lookup extends OnKey {
    private static final Pattern PADDED = Pattern.compile("^\\h|\\h$");

    @Override
    JsonNode ask(Api api) throws IOException {
      JsonNode found = Api.unless(() -> api.decide("lookup", body(List.of())), "not_found");
      return found == null ? grants(api) : found;
    }

    /** Grants have keys of their own, which a look-up does not see. */
    private JsonNode grants(Api api) throws IOException {
      String unseen = "nothing is recorded under \"%s\" in \"%s\"".formatted(key, workspace);
      JsonNode answer;
      try {
        answer = api.get(Api.workspacePath(workspace) + "/grants?key=" + Api.encode(key));
      } catch (Api.Refusal refusal) {
        if (refusal.is("not_found")) {
          throw notFound(
              "there is no workspace named \"%s\", which says nothing about the key"
                  .formatted(workspace));
        } else if (refusal.is("forbidden")) {
          throw notFound(unseen + ", but this token can check neither its grants nor its name");
        }
        throw refusal;
      }
      if (answer.path("grants").isEmpty()) {
        throw notFound(unseen + ": it was never decided there, or is older than keys are kept");
      }
      return answer;
    }

    private Api.Refusal notFound(String message) {
      boolean padded = Stream.of(workspace, key).anyMatch(PADDED.asPredicate());
      return new Api.Refusal(
          Api.body()
              .put("status", "not_found")
              .put("message", message + (padded ? "; note the space at one end" : "")));
    }

    @Override
    void show(JsonNode answer, PrintWriter out) {
      if (answer.has("grants")) {
        answer.path("grants").forEach(grant -> ((ObjectNode) grant).put("decision", "granted"));
        TextTable.print(out, answer.path("grants"), "decision", "name", "amount", "period_start");
        return;
      } else if (answer.path("hold").asText().equals("expired")
          && answer.path("billed").isEmpty()) {
        err()
            .println(
                "Work that outlasted this hold may be under \"record:\" and the key's SHA-256.");
      }
      TextTable.print(
          out,
          List.of(answer),
          "decision",
          "subject",
          "member",
          "billed",
          "reported",
          "refunded",
          "amounts",
          "limit",
          "shortfall",
          "decided_at",
          "hold",
          "expires_at");
    }
  }

  @Command(
      name = "record",
      description = "Bills work that is done, exactly once. What does not fit becomes overage.")
  public static final class RecordWork extends OnNewKey {
    @Mixin LabelOptions labels = new LabelOptions();

    @Parameters(index = "2..*", arity = "1..*", paramLabel = AMOUNT)
    List<String> amounts = new ArrayList<>();

    @Override
    JsonNode ask(Api api) throws IOException {
      return api.decide("record", labels.addTo(body(amounts)));
    }
  }

  @Command(name = "reserve", description = "Holds budget for work that is about to be done.")
  public static final class Reserve extends OnNewKey {
    @Mixin LabelOptions labels = new LabelOptions();

    @Parameters(index = "2..*", arity = "1..*", paramLabel = AMOUNT)
    List<String> amounts = new ArrayList<>();

    @Option(names = "--ttl-ms", paramLabel = "N", description = "How long the hold lasts (60000).")
    @Nullable Long ttlMs;

    @Option(
        names = "--owner",
        paramLabel = "TEXT",
        description = "While the hold is open, another owner's reserve of the key is a conflict.")
    @Nullable String owner;

    @Override
    JsonNode ask(Api api) throws IOException {
      ObjectNode body = labels.addTo(body(amounts));
      return api.decide("reserve", body.put("ttl_ms", ttlMs).put("owner", owner));
    }

    /** A replay of a hold that has ended must not let a script go on to the work. */
    @Override
    boolean succeeded(JsonNode answer) {
      return answer.path("hold").asText().equals("open");
    }
  }

  @Command(name = "commit", description = "Turns a hold into usage: these amounts, or all of it.")
  public static final class Commit extends OnKey {
    @Parameters(index = "2..*", paramLabel = AMOUNT)
    List<String> amounts = new ArrayList<>();

    @Override
    JsonNode ask(Api api) throws IOException {
      return api.decide("commit", body(amounts));
    }
  }

  @Command(
      name = "refund",
      description = "Takes a billed key's work off the invoice, once: these amounts, or all of it.")
  public static final class Refund extends OnKey {
    @Parameters(index = "2..*", paramLabel = AMOUNT)
    List<String> amounts = new ArrayList<>();

    @Override
    JsonNode ask(Api api) throws IOException {
      return api.decide("refund", body(amounts));
    }
  }

  @Command(
      name = "report",
      description = "Gives a reserved key's total work so far. Its highest totals are billed once.")
  public static final class Report extends OnKey {
    @Parameters(index = "2..*", arity = "1..*", paramLabel = AMOUNT)
    List<String> amounts = new ArrayList<>();

    @Option(names = "--final", description = "Commit the hold, if it is open.")
    boolean isFinal;

    @Option(names = "--ttl-ms", paramLabel = "N", description = "Keep it open this long (60000).")
    @Nullable Long ttlMs;

    @Option(
        names = "--hold",
        paramLabel = AMOUNT,
        description = "Grow it to this size; repeatable.")
    List<String> sizes = new ArrayList<>();

    @Override
    JsonNode ask(Api api) throws IOException {
      ObjectNode body = with(body(amounts), "hold", sizes).put("final", isFinal);
      return api.decide("report", body.put("ttl_ms", ttlMs));
    }

    @Override
    void show(JsonNode answer, PrintWriter out) {
      if (isFinal) {
        super.show(answer, out);
      } else {
        TextTable.print(out, List.of(answer), "status", "amounts", "hold", "expires_at", "grown");
      }
    }

    /** A hold that did not grow must not let a script go on to more work. */
    @Override
    boolean succeeded(JsonNode answer) {
      return answer.path("grown").asBoolean(true);
    }
  }

  @Command(name = "release", description = "Gives a hold back.")
  public static final class Release extends OnKey {
    @Override
    JsonNode ask(Api api) throws IOException {
      return api.decide("release", body(List.of()));
    }
  }
}
