package io.tallyhall.client;

import static io.tallyhall.client.ScriptedHolds.BUSY;
import static io.tallyhall.client.ScriptedHolds.RELEASED;
import static io.tallyhall.client.ScriptedHolds.agree;
import static io.tallyhall.client.ScriptedHolds.isFinal;
import static io.tallyhall.client.ScriptedHolds.op;
import static io.tallyhall.client.ScriptedHolds.tokens;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.RecordKey;
import io.tallyhall.api.Request;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Work that goes on once the client's exit hook has ended, and that the JVM's halt cuts off. */
class ExitUnderAStreamTest {
  @Test
  void aBillIsLoggedBeforeItsHoldIsReleased() throws IOException {
    assertThat(outputOf("falls")).containsPattern("may cut off .*tokens=4");
  }

  @Test
  void orElseItIsInTheSpool() throws IOException {
    assertThat(outputOf("falls beside a spool"))
        .containsPattern("\"tokens\":4.*\"unchecked\":true")
        .doesNotContainPattern("may cut off .*tokens=4");
  }

  @Test
  void anEstimateOnAHoldThatHasEndedIsLogged() throws IOException {
    assertThat(outputOf("begins late")).containsPattern("may cut off .*tokens=7");
  }

  @Test
  void aUsageIsExactAtOnceWithoutAMeterForCachedTokens() throws IOException {
    Amounts kinds = Amounts.of(Map.of("input_tokens", 9L, "output_tokens", 9L));
    try (var node = new ScriptedNode(ScriptedHolds::agree);
        var client = new TallyhallClient(node.settings())) {
      client.withStreamReservation(
          ScopeTerms.of("w", kinds),
          hold -> {
            var call = new ModelCall(hold, "word");
            call.heard("word");
            call.used(7, 0, 20);
            assertThat(hold.totals().get("input_tokens")).isEqualTo(7);
            return null;
          });
    }
  }

  @Test
  void theLinesOfAScopeWithASpoolShowItsReleaseAndItsRecord() throws IOException {
    Reservation ended = takeBack(r -> isFinal(r) ? RELEASED : agree(r));
    assertThat(ended.logLines())
        .satisfiesExactly(
            line -> assertThat(line).contains("\"release\""),
            line -> assertThat(line).contains(RecordKey.of(ended.key()), "\"tokens\":4"));
  }

  @Test
  void orItsReleaseAndACommitWhileItHasNoAnswer() throws IOException {
    assertThat(takeBack(r -> op(r) == Op.RELEASE ? BUSY : agree(r)).logLines())
        .satisfiesExactly(
            line -> assertThat(line).contains("\"release\""),
            line -> assertThat(line).contains("\"commit\"", "\"tokens\":4", "\"answered\":false"));
  }

  private static Reservation takeBack(Function<Request, Answer> script) throws IOException {
    try (var node = new ScriptedNode(script::apply);
        var client =
            new TallyhallClient(
                node.settings().withUnchecked(Unchecked.handedTo(bill -> {}, tokens(9))))) {
      return client.withStreamReservation(
          ScopeTerms.of("w", tokens(9)).uncheckedAfter(Duration.ofMinutes(1)),
          hold -> {
            client.scopes.billsEachUse = true;
            hold.estimate(tokens(7));
            hold.set(tokens(4));
            return hold;
          });
    }
  }

  private static String outputOf(String how) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String path = System.getProperty("java.class.path");
    Process app =
        new ProcessBuilder(java, "-cp", path, App.class.getName(), how)
            .redirectErrorStream(true)
            .start();
    return new String(app.getInputStream().readAllBytes(), UTF_8);
  }

  static final class App {
    static void main(String[] how) throws IOException {
      var node =
          new ScriptedNode(
              request -> {
                if (op(request) == Op.RELEASE) {
                  Runtime.getRuntime().halt(0);
                }
                return agree(request);
              });
      var spool = Unchecked.handedTo(System.out::println, tokens(9));
      var client = new TallyhallClient(node.settings().withUnchecked(spool));
      ScopeTerms terms = ScopeTerms.of("w", tokens(9));
      Runtime.getRuntime().addShutdownHook(new Thread(new Semaphore(0)::acquireUninterruptibly));
      try {
        client.withStreamReservation(
            how[0].endsWith("spool") ? terms.uncheckedAfter(Duration.ofMinutes(1)) : terms,
            hold -> {
              if (how[0].startsWith("falls")) {
                hold.estimate(tokens(7));
              }
              new Thread(() -> System.exit(0)).start();
              while (!client.scopes.mayHalt) {
                Thread.onSpinWait();
              }
              if (how[0].startsWith("falls")) {
                hold.set(tokens(4));
              } else {
                hold.estimate(tokens(7));
              }
              return null;
            });
      } finally {
        Runtime.getRuntime().halt(0);
      }
    }
  }
}
