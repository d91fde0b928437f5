import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tallyhall.api.*;
import io.tallyhall.client.*;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.Function;

/** Takes the tables' steps with the Java client. */
final class Steps {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Map<String, TallyhallClient> CLIENTS = new HashMap<>();
  private static final Map<String, Scope> SCOPES = new HashMap<>();

  private record Scope(Reservation hold, CompletableFuture<String> work, CompletableFuture<String> ended) {}

  public static void main(String[] arguments) throws Exception {
    for (Scanner lines = new Scanner(System.in, UTF_8); lines.hasNextLine(); ) {
      Object result;
      try {
        result = take(JSON.readTree(lines.nextLine()));
      } catch (RuntimeException e) {
        result = resultOf(e);
      }
      System.out.println(JSON.writeValueAsString(result));
    }
  }

  private static Object take(JsonNode fields) throws IOException {
    TallyhallClient client = CLIENTS.get(fields.path("client").asText());
    Scope scope = SCOPES.get(fields.path("scope").asText());
    String workspace = fields.path("workspace").asText();
    Amounts amounts = amounts(fields.path("amounts"));
    switch (fields.path("step").asText()) {
      case "client" -> CLIENTS.put(fields.path("client").asText(), connect(fields));
      case "use" -> amounts.toMap().forEach(scope.hold::use);
      case "end" -> {
        scope.work.complete("ok");
        return scope.ended.join();
      }
      case "fail" -> {
        scope.work.completeExceptionally(new ArithmeticException());
        return scope.ended.join();
      }
      case "open" -> {
        try {
          return open(client, fields);
        } catch (RuntimeException e) {
          return Map.of("result", resultOf(e));
        }
      }
      case "charge" -> {
        return word(client.charge(workspace, party(fields), amounts).status());
      }
      case "suspend" -> {
        return word(client.putWorkspace(workspace, WorkspaceEdit.NONE.suspending(true)).status());
      }
      default -> {
        return word(client.settle(fields.path("bill").asText()).status());
      }
    }
    return "ok";
  }

  private static TallyhallClient connect(JsonNode fields) throws IOException {
    ClientSettings settings =
        ClientSettings.of(List.of(System.getenv("NODES").split(",")))
            .withAuthority(Path.of(System.getenv("CA")))
            .withToken(System.getenv("TOKEN"))
            .withTimeout(Duration.ofMillis(fields.path("timeout_ms").asLong()));
    Amounts atMost = amounts(fields.path("at_most"));
    if (fields.has("folder")) {
      settings = settings.withUnchecked(Unchecked.keptIn(Path.of(fields.path("folder").asText()), atMost));
    } else if (fields.has("file")) {
      Path file = Path.of(fields.path("file").asText());
      settings = settings.withUnchecked(Unchecked.handedTo(bill -> append(file, bill), atMost));
    }
    return new TallyhallClient(settings);
  }

  private static Object open(TallyhallClient client, JsonNode fields) {
    Map<String, String> labels = new HashMap<>();
    fields.path("labels").forEachEntry((name, value) -> labels.put(name, value.asText()));
    ScopeTerms terms =
        ScopeTerms.of(fields.path("workspace").asText(), amounts(fields.path("amounts")))
            .by(party(fields))
            .labelled(Labels.of(labels));
    if (fields.has("key")) {
      terms = terms.withKey(fields.path("key").asText());
    }
    if (fields.has("after_ms")) {
      terms = terms.uncheckedAfter(Duration.ofMillis(fields.path("after_ms").asLong()));
    }
    var began = new CompletableFuture<Reservation>();
    var work = new CompletableFuture<String>();
    Function<Reservation, CompletionStage<String>> start =
        hold -> {
          began.complete(hold);
          return work;
        };
    CompletableFuture<String> ended =
        fields.path("plain").asBoolean()
            ? client.withReservationAsync(terms, start)
            : client.withStreamReservationAsync(terms, start);
    CompletableFuture.anyOf(began, ended).join();
    Reservation hold = began.join();
    SCOPES.put(fields.path("scope").asText(), new Scope(hold, work, ended));
    return Map.of("result", hold.unchecked() ? "unchecked" : "checked", "key", hold.key());
  }

  private static String resultOf(RuntimeException failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof RefusedException refused) {
      return word(refused.decision().status());
    } else if (cause instanceof ArithmeticException) {
      return "ok";
    } else if (cause instanceof IllegalArgumentException) {
      return "error";
    }
    throw failure;
  }

  private static void append(Path file, String line) {
    try {
      Files.writeString(file, line + "\n", StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Amounts amounts(JsonNode fields) {
    Map<String, Long> amounts = new HashMap<>();
    fields.forEachEntry((meter, amount) -> amounts.put(meter, amount.asLong()));
    return Amounts.of(amounts);
  }

  private static Party party(JsonNode fields) {
    return Party.of(fields.path("subject").textValue(), null);
  }

  private static String word(Status status) {
    return status.name().toLowerCase(Locale.ROOT);
  }
}
