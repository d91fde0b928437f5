package io.tallyhall.client;

import static io.tallyhall.client.ScriptedHolds.agree;
import static io.tallyhall.client.ScriptedHolds.tokens;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** What a scope does when answers fail or time passes, from the table that all clients share. */
class ScopesTest {
  private final Map<String, String> answers = new ConcurrentHashMap<>();
  private final Map<String, Semaphore> arrivals = new ConcurrentHashMap<>();
  private final List<String> bills = new CopyOnWriteArrayList<>();
  private final Set<Decide> calls = new HashSet<>();
  private final Set<String> billed = new HashSet<>();
  private final List<String> owners = new ArrayList<>();
  private final AtomicLong passedMs = new AtomicLong();
  private @Nullable Decide suspending;

  @ParameterizedTest(name = "{0}")
  @CsvFileSource(files = "../conformance/scopes.csv")
  void followsTheTable(String key, String timeout, String script, @Nullable String all)
      throws Exception {
    try (var node = new ScriptedNode(this::answer)) {
      Decide reserve = Decide.reserve("w", key, tokens(9), 600_000);
      Steps steps =
          new Steps(
              node,
              node.settings().withTimeout(Duration.ofSeconds(timeout.equals("short") ? 2 : 60)),
              reserve);
      for (String step : script.split("; ", -1)) {
        steps.take(step.split(" ", -1));
      }
      steps.finish();
    }
    assertThat(String.join("; ", bills)).isEqualTo(requireNonNullElse(all, ""));
  }

  private @Nullable Answer answer(Request request) {
    Decide call = (Decide) request;
    if (call.workspace().equals("crowd")) {
      return agree(call);
    } else if (call.key().equals("other") && calls.add(call)) {
      arrivalsOf("other").release();
      return null;
    }
    String kind = word(call.op()).replace("report", call.isFinal() ? "final" : "running");
    String name = kind + " " + call.amounts().get("tokens");
    String said = answers.getOrDefault(call.finishOnly() ? "finish" : kind, "ok");
    if (said.equals("suspends")) {
      if (suspending == null && !calls.contains(call)) {
        suspending = call;
        passedMs.addAndGet(85_000_000);
      }
      said = call.equals(suspending) ? "ok" : "expired";
    }
    arrivalsOf(name).release(calls.add(call) ? 1 : 0);
    if (said.equals("lapsed")) {
      return new Answer.Conflict("no", HoldState.EXPIRED);
    } else if (!said.matches("ok|late") && !(said.equals("no_limit") && call.amounts().isZero())) {
      return refusal(Status.valueOf(said.toUpperCase(Locale.ROOT)));
    } else if (call.op() == Op.RESERVE) {
      owners.add(call.owner());
      var open = new Answer.HoldView(HoldState.OPEN, System.currentTimeMillis());
      return call.owner().equals(owners.get(0))
          ? new Answer.Allowed(1, open, owners.size() > 1)
          : new Answer.Conflict("no", HoldState.OPEN);
    } else if ((call.isFinal() || call.op() == Op.RECORD) && billed.add(name + call.key())) {
      bills.add(name);
    }
    return said.equals("late")
        ? new Answer.Committed(call.amounts(), Amounts.NONE, false, 7L)
        : agree(call);
  }

  private static Answer refusal(Status status) {
    return switch (status) {
      case BUSY, UNKNOWN -> new Answer.Retry(status, "later", 50, null);
      case RELEASED -> ScriptedHolds.RELEASED;
      case EXPIRED -> new Answer.Closed(status, true);
      case NO_LIMIT -> new Answer.Refused(status, "no", "tokens");
      default -> new Answer.Refused(status, "no");
    };
  }

  private Semaphore arrivalsOf(String name) {
    return arrivals.computeIfAbsent(name, absent -> new Semaphore(0));
  }

  private static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  /** A scope whose work goes on until that future is completed. */
  private record Scope(
      CompletableFuture<Reservation> hold,
      CompletableFuture<String> work,
      CompletableFuture<String> ended) {
    String end() {
      work.complete("committed");
      return ended
          .exceptionally(
              e ->
                  e.getCause() instanceof RefusedException no
                      ? word(no.decision().status())
                      : "failed")
          .join();
    }
  }

  private final class Steps {
    private final ScopeClock clock =
        new ScopeClock(
            () -> ClientThread.nowMs() + passedMs.get(),
            () -> System.currentTimeMillis() + passedMs.get(),
            ScopeClock.REAL.silenceMs());
    private final List<Scope> crowd = new ArrayList<>();
    private final ScriptedNode node;
    private final ClientSettings settings;
    private final Decide reserve;
    private TallyhallClient client;
    private @Nullable Scope scope;
    private @Nullable CompletableFuture<?> otherCall;

    Steps(ScriptedNode node, ClientSettings settings, Decide reserve) {
      this.node = node;
      this.settings = settings;
      this.reserve = reserve;
      client = new TallyhallClient(settings, clock);
    }

    void take(String[] words) throws Exception {
      switch (words[0]) {
        case "open", "open_droppable" -> scope = open(reserve, true);
        case "open_plain" -> scope = open(reserve, false);
        case "stopped" -> {
          Reservation hold = requireNonNull(scope).hold.join();
          hold.stopped().toCompletableFuture().get(30, SECONDS);
          assertThatThrownBy(() -> hold.use("tokens", Long.parseLong(words[1])))
              .hasMessageContaining("EXPIRED");
        }
        case "extend" ->
            requireNonNull(scope).hold.join().extend(Duration.ofSeconds(Long.parseLong(words[1])));
        case "refused" -> {
          Scope twin = start(reserve, true);
          assertThat(twin.end()).isEqualTo(words[1]);
          assertThat(twin.hold).isNotDone();
        }
        case "use" -> requireNonNull(scope).hold.join().use("tokens", Long.parseLong(words[1]));
        case "end" -> assertThat(requireNonNull(scope).end()).isEqualTo(words[1]);
        case "return" -> requireNonNull(scope).work.complete("committed");
        case "silence" -> {
          node.forgetsConnection.set(true);
          otherCall = client.decideAsync(Decide.release("w", "other"));
          assertThat(arrivalsOf("other").tryAcquire(30, SECONDS)).isTrue();
        }
        case "wake" -> requireNonNull(otherCall).join();
        case "lines" ->
            assertThat(requireNonNull(scope).hold.join().logLines())
                .map(line -> line.replaceAll(".*\"amounts\":\\{\"tokens\":(\\d+).*", "$1"))
                .isEqualTo(List.of(words).subList(1, words.length));
        case "fail" -> {
          requireNonNull(scope).work.completeExceptionally(new ArithmeticException());
          assertThat(scope.end()).isEqualTo("failed");
        }
        case "close" -> {
          assertThatThrownBy(client::close).isInstanceOf(UnbilledException.class);
          client = new TallyhallClient(settings, clock);
        }
        case "crowd" -> {
          while (crowd.size() < Integer.parseInt(words[1])) {
            crowd.add(open(Decide.reserve("crowd", "k" + crowd.size(), tokens(9), 600_000), false));
          }
        }
        case "pass" -> passedMs.addAndGet(SECONDS.toMillis(Long.parseLong(words[1])));
        case "node" -> answers.put(words[1], words[2]);
        case "await" ->
            assertThat(arrivalsOf(words[1] + " " + words[2]).tryAcquire(30, SECONDS))
                .as(String.join(" ", words))
                .isTrue();
        case "settled" -> awaitSettlement(requireNonNull(scope).hold.join());
        default -> throw new AssertionError(words[0]);
      }
    }

    void finish() {
      crowd.forEach(Scope::end);
      client.close();
    }

    private static void awaitSettlement(Reservation hold) throws InterruptedException {
      for (int tries = 0; hold.settlement() == null; tries++) {
        assertThat(tries).as("tries until a settlement").isLessThan(3_000);
        Thread.sleep(10);
      }
    }

    private Scope open(Decide request, boolean streams) throws Exception {
      Scope started = start(request, streams);
      started.hold.get(30, SECONDS);
      return started;
    }

    private Scope start(Decide request, boolean streams) {
      var began = new CompletableFuture<Reservation>();
      var work = new CompletableFuture<String>();
      return new Scope(
          began,
          work,
          client.withReservationAsync(
              request,
              hold -> {
                began.complete(streams ? hold.countingFromZero() : hold);
                return work;
              }));
    }
  }
}
