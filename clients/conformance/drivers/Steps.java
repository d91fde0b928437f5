import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.openai.client.okhttp.OpenAIOkHttpClient;
import com.openai.models.chat.completions.*;
import io.opentelemetry.api.trace.*;
import io.opentelemetry.sdk.testing.exporter.InMemorySpanExporter;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.export.SimpleSpanProcessor;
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
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Stream;

/** Takes the tables' steps with the Java client. */
final class Steps {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Map<String, TallyhallClient> CLIENTS = new HashMap<>();
  private static final Map<String, Scope> SCOPES = new HashMap<>();

  private static final Map<String, ModelCall> CALLS = new HashMap<>();
  private static final Map<String, Reply> REPLIES = new HashMap<>();

  private static final InMemorySpanExporter SPANS = InMemorySpanExporter.create();
  private static final Tracer TRACER =
      SdkTracerProvider.builder().addSpanProcessor(SimpleSpanProcessor.create(SPANS)).build().get("test");

  private record Reply(Stream<?> stream, Iterator<?> chunks) {}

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
      case "estimate" -> scope.hold.estimate(amounts);
      case "set" -> scope.hold.set(amounts);
      case "chat" -> {
        Stream<?> stream = chat(scope.hold, fields);
        REPLIES.put(fields.path("stream").asText(), new Reply(stream, stream.iterator()));
      }
      case "call" -> CALLS.put(scope.hold.key(), new ModelCall(scope.hold, fields.path("prompt").asText()));
      case "heard" -> CALLS.get(scope.hold.key()).heard(fields.path("text").asText());
      case "used" -> {
        JsonNode usage = fields.path("usage");
        CALLS.get(scope.hold.key()).used(usage.get(0).asLong(), usage.get(1).asLong(), usage.get(2).asLong());
      }
      case "close" -> {
        try {
          client.close();
          return List.of();
        } catch (UnbilledException e) {
          return e.bills().stream().map(Request.Decide::workspace).toList();
        }
      }
      case "lines" -> {
        return scope.hold.logLines();
      }
      case "drain" -> drain();
      case "hang_up" -> REPLIES.get(fields.path("stream").asText()).stream.close();
      case "read" -> {
        return read(REPLIES.get(fields.path("stream").asText()).chunks, fields.path("count").asInt());
      }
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
      case "trace" -> {
        return trace(client, workspace, amounts, fields);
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

  /** Begins an exit that another hook holds up for good. Returns once the client's hook has ended. */
  private static void drain() {
    var begun = new Semaphore(0);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> {
      begun.release();
      new Semaphore(0).acquireUninterruptibly();
    }));
    new Thread(() -> System.exit(0)).start();
    begun.acquireUninterruptibly();
    do {
      LockSupport.parkNanos(1_000_000_000);
    } while (Thread.getAllStackTraces().keySet().stream().anyMatch(it -> it.getName().equals("tallyhall-exit")));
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
    return new TallyhallClient(fields.has("traced") ? settings.withTracer(new OpenTelemetryTracer(TRACER)) : settings);
  }

  private static Object open(TallyhallClient client, JsonNode fields) {
    Map<String, String> labels = new HashMap<>();
    fields.path("labels").forEachEntry((name, value) -> labels.put(name, value.asText()));
    ScopeTerms terms =
        ScopeTerms.of(fields.path("workspace").asText(), amounts(fields.path("amounts")))
            .withTtl(Duration.ofMillis(fields.path("ttl_ms").asLong(60_000)))
            .growingBy(amounts(fields.path("grow_by")))
            .by(party(fields))
            .labelled(Labels.of(labels));
    if (fields.has("key")) {
      terms = terms.withKey(fields.path("key").asText());
    }
    if (fields.has("after_ms")) {
      terms = terms.uncheckedAfter(Duration.ofMillis(fields.path("after_ms").asLong()));
    }
    if (fields.has("model")) {
      var prices = new PriceList("money", "v1", Map.of("large", amounts(fields.path("per_million"))));
      terms = terms.priced(prices.of(fields.path("model").asText()));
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

  private static Stream<ChatCompletionChunk> chat(Reservation hold, JsonNode fields) {
    String prompt = fields.path("prompt").asText();
    var openai = OpenAIOkHttpClient.builder().baseUrl(fields.path("url").asText()).apiKey("none").build();
    var params =
        ChatCompletionCreateParams.builder()
            .model(fields.path("model").asText())
            .addUserMessage(prompt)
            .streamOptions(ChatCompletionStreamOptions.builder().includeUsage(true).build())
            .build();
    // As in clients/README.md.
    var response = openai.chat().completions().createStreaming(params);
    var call = new ModelCall(hold, prompt);
    return hold.until(response.stream().onClose(response::close).peek(chunk -> {
      for (var choice : chunk.choices()) {
        choice.delta().content().ifPresent(call::heard);
        choice.delta().toolCalls().orElse(List.of())
            .forEach(tool -> tool.function().flatMap(it -> it.arguments()).ifPresent(call::heard));
      }
      chunk.usage().ifPresent(usage -> call.used(usage.promptTokens(),
          usage.promptTokensDetails().flatMap(it -> it.cachedTokens()).orElse(0L), usage.completionTokens()));
    }));
  }

  private static String read(Iterator<?> chunks, int count) {
    try {
      for (int index = 0; index < count; index++, chunks.next()) {
        if (!chunks.hasNext()) {
          return "ended";
        }
      }
      return "ok";
    } catch (RefusedException e) {
      return "stopped";
    } catch (com.openai.errors.OpenAIException e) {
      return "failed";
    }
  }

  private static Object trace(TallyhallClient client, String workspace, Amounts amounts, JsonNode fields) {
    SPANS.reset();
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (int index = 0; index < fields.path("callers").asInt(); index++) {
      String key = "caller " + index;
      Span span = TRACER.spanBuilder(key).startSpan();
      try (var current = span.makeCurrent()) {
        CompletableFuture<?> call =
            switch (fields.path("work").asText()) {
              case "usage" -> client.sendAsync(new Request.ReadUsage(workspace, null));
              case "scope" ->
                  client.withStreamReservationAsync(
                      ScopeTerms.of(workspace, amounts).withKey(key),
                      hold -> {
                        hold.use("tokens", 1);
                        return awaitReport(hold);
                      });
              default -> client.decideAsync(Request.Decide.charge(workspace, key, amounts));
            };
        calls.add(call.thenRun(span::end));
      }
    }
    calls.forEach(CompletableFuture::join);
    return SPANS.getFinishedSpanItems().stream()
        .map(
            it -> {
              Map<String, Object> attributes = new HashMap<>();
              it.getAttributes().forEach((name, value) -> attributes.put(name.getKey(), value));
              return Map.of(
                  "id", it.getSpanId(),
                  "parent", it.getParentSpanId(),
                  "name", it.getName(),
                  "attributes", attributes,
                  "is_client", it.getKind() == SpanKind.CLIENT,
                  "failed", it.getStatus().getStatusCode() == StatusCode.ERROR);
            })
        .toList();
  }

  private static CompletableFuture<Object> awaitReport(Reservation hold) {
    return hold.logLines().stream().anyMatch(line -> !line.contains("answered"))
        ? CompletableFuture.completedFuture(hold)
        : new CompletableFuture<>().completeOnTimeout(hold, 50, TimeUnit.MILLISECONDS).thenCompose(it -> awaitReport(hold));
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
