package io.tallyhall.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.api.Answer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends one call, to one address after another, until it is answered or its time is up. A silent
 * attempt stays open beside the next, since a split or a move may simply be slow.
 *
 * <p>An attempt that may have reached a node, and has no answer, may still take effect. From then
 * on no refusal can show that nothing changed, so the call ends as "unknown" instead.
 */
final class Attempts {
  private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long BEFORE_ALL_OTHERS = -1;
  private static final int ROUNDS_WITHOUT_ANY_NODE = 3;
  private static final Set<String> TEMPORARY = Set.of("moving", "busy", "unknown");
  private static final Set<String> FROM_THE_RECORD =
      Set.of("denied", "voided", "expired", "conflict");

  private record Attempt(
      String url, @Nullable String ticket, CompletableFuture<AttemptResult> outcome) {}

  private final Endpoints endpoints;
  private final Call call;
  private final long startNanos = System.nanoTime();
  private final long deadline;

  /** When each address may be tried next. Times are nanoseconds from the start. */
  private final Map<String, Long> due = new LinkedHashMap<>();

  private final List<Attempt> open = new ArrayList<>();
  private final BlockingQueue<Attempt> ended = new LinkedBlockingQueue<>();
  private long awaitedUntil;
  private int failures;
  private long attemptsLeft = Long.MAX_VALUE;
  private @Nullable String ticket;
  private @Nullable String ticketInDoubt;
  private @Nullable String doubt;
  private Api.@Nullable Refusal refusal;
  private IOException lastFailure = new IOException("no attempt was made in time");

  Attempts(Endpoints endpoints, Call call) {
    this.endpoints = endpoints;
    this.call = call;
    deadline = endpoints.timeout().toNanos();
    endpoints.bestFirst().forEach(url -> due.put(url, 0L));
  }

  /** Makes only as many attempts as there are addresses. */
  Attempts inOneRound() {
    attemptsLeft = due.size();
    return this;
  }

  /** Returns the answer if it is a success. */
  JsonNode run() throws IOException, InterruptedException {
    try {
      while (now() < deadline && (mayResend() || !open.isEmpty())) {
        long wakeAt = mayResend() ? sendIfDue() : deadline;
        Attempt attempt = ended.poll(Math.min(wakeAt, deadline) - now(), TimeUnit.NANOSECONDS);
        JsonNode answer = attempt == null ? null : conclude(attempt);
        if (answer != null) {
          return answer;
        }
      }
      throw failure();
    } finally {
      for (Attempt unanswered : open) {
        endpoints.note(unanswered.url(), Endpoints.Health.SILENT);
        unanswered.outcome().cancel(true);
      }
    }
  }

  /** Whether some attempt at a change was left with its outcome unknown. */
  boolean inDoubt() {
    return call.kind() != Call.Kind.READ && (doubt != null || !open.isEmpty());
  }

  private boolean mayResend() {
    return refusal == null
        && !due.isEmpty()
        && attemptsLeft > 0
        && !(call.kind() == Call.Kind.UNREPEATABLE && inDoubt())
        && (endpoints.isWorthWaitingFor() || failures < ROUNDS_WITHOUT_ANY_NODE * due.size());
  }

  /** Returns when to look again. */
  private long sendIfDue() {
    String url = due.keySet().stream().min(Comparator.comparing(due::get)).orElseThrow();
    long dueAt = Math.max(due.getOrDefault(url, 0L), open.isEmpty() ? 0 : awaitedUntil);
    if (now() < dueAt) {
      return dueAt;
    }
    String sent = ticketToSend();
    Attempt attempt =
        new Attempt(url, sent, endpoints.attempt(url, sent == null ? call : call.withTicket(sent)));
    ticket = null;
    attemptsLeft--;
    open.add(attempt);
    var _ = attempt.outcome().thenRun(() -> ended.add(attempt));
    long silence = endpoints.silence().toNanos();
    awaitedUntil = now() + silence;
    // Doubling keeps the attempts that are open at one address to a few.
    due.put(url, now() + (silence << open.stream().filter(it -> it.url().equals(url)).count()));
    return awaitedUntil;
  }

  /** A change that may have been made keeps its ticket, or it could undo one that followed it. */
  private @Nullable String ticketToSend() {
    if (call.hasIdempotencyKey()) {
      return ticket;
    }
    return Stream.concat(Stream.ofNullable(ticketInDoubt), open.stream().map(Attempt::ticket))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(ticket);
  }

  private void noteDoubt(Attempt attempt, String problem) {
    doubt = problem;
    ticketInDoubt = ticketInDoubt == null ? attempt.ticket() : ticketInDoubt;
  }

  /** Returns a success, or throws a refusal that no other attempt can overturn. */
  private @Nullable JsonNode conclude(Attempt attempt) throws Api.Refusal {
    open.remove(attempt);
    awaitedUntil = 0;
    String url = attempt.url();
    switch (attempt.outcome().join()) {
      case AttemptResult.Ticket(String number) -> {
        ticket = number;
        due.put(url, BEFORE_ALL_OTHERS);
      }
      case AttemptResult.Answered(JsonNode answer, boolean success) -> {
        boolean temporary = TEMPORARY.contains(answer.path("status").asText());
        endpoints.note(url, temporary ? Endpoints.Health.REFUSING : Endpoints.Health.SERVING);
        if (success) {
          return answer;
        } else if (temporary) {
          if (call.kind() == Call.Kind.READ && answer.has("message")) {
            ((ObjectNode) answer)
                .put("message", Answer.Retry.forRead(answer.path("message").asText()));
          }
          postpone(attempt, new Api.Refusal(answer));
        } else {
          refused(new Api.Refusal(answer));
        }
      }
      case AttemptResult.NotSent(String problem, boolean lasting) -> {
        unanswered(url, problem);
        if (lasting) {
          due.remove(url);
        }
      }
      case AttemptResult.Lost(String problem) -> {
        unanswered(url, problem);
        noteDoubt(attempt, problem);
      }
    }
    return null;
  }

  private void postpone(Attempt attempt, Api.Refusal temporary) {
    lastFailure = temporary;
    if (temporary.is("unknown")) {
      noteDoubt(attempt, temporary.answer.path("message").asText());
    }
    long asked = TimeUnit.MILLISECONDS.toNanos(temporary.answer.path("retry_after_ms").asLong());
    due.put(
        attempt.url(), now() + Math.max(MIN_PAUSE_NANOS, Math.min(asked, (deadline - now()) / 2)));
  }

  private void refused(Api.Refusal answered) throws Api.Refusal {
    boolean binding =
        call.kind() == Call.Kind.DECISION && FROM_THE_RECORD.stream().anyMatch(answered::is);
    if (binding || !inDoubt()) {
      throw answered;
    }
    refusal = answered;
  }

  private void unanswered(String url, String problem) {
    endpoints.note(url, Endpoints.Health.SILENT);
    lastFailure = lastFailure instanceof Api.Refusal ? lastFailure : new IOException(problem);
    failures++;
    due.put(url, now() + MIN_PAUSE_NANOS * Math.min(failures, 10));
  }

  private IOException failure() {
    String silence =
        open.isEmpty() ? null : "no answer from " + open.getFirst().url() + " within --timeout";
    if (!inDoubt()) {
      if (refusal != null) {
        return refusal;
      }
      return silence == null || lastFailure instanceof Api.Refusal
          ? lastFailure
          : new IOException(silence);
    }
    String message = "the change may still take effect: " + (doubt != null ? doubt : silence);
    if (refusal != null) {
      message += "; another attempt was refused (" + refusal.getMessage() + ")";
    }
    return new Api.Refusal(Api.body().put("status", "unknown").put("message", message));
  }

  private long now() {
    return System.nanoTime() - startNanos;
  }
}
