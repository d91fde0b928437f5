package io.tallyhall.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Each case is a JVM of its own, whose node admits one hold and then refuses everything. */
class ExitInOutageTest {
  private static final int USES = 5;

  @Test
  void workThatEndsDuringTheLastBillsIsLogged() throws IOException {
    assertThat(outputOf("end"))
        .filteredOn(line -> line.contains("unbilled"))
        .singleElement()
        .asString()
        .contains("tokens=9");
  }

  @Test
  void aDrainLogsItsWorkAndDoesNotWaitForABillOfEachUse() throws IOException {
    List<String> output = outputOf("drain");
    assertThat(output)
        .filteredOn(line -> line.contains("unbilled"))
        .hasSize(USES)
        .last()
        .asString()
        .contains("tokens=" + USES);
    assertThat(output)
        .filteredOn(line -> line.startsWith("sent REPORT"))
        .containsOnly("sent REPORT 0");
  }

  private static List<String> outputOf(String what) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");
    Process app =
        new ProcessBuilder(java, "-cp", classes, App.class.getName(), what)
            .redirectErrorStream(true)
            .start();
    return new String(app.getInputStream().readAllBytes(), UTF_8).lines().toList();
  }

  static final class App {
    static void main(String[] arguments) throws IOException {
      var hold = new CompletableFuture<Reservation>();
      var billing = new CompletableFuture<Void>();
      var node = new ScriptedNode(request -> answer((Request.Decide) request, billing));
      var client = new TallyhallClient(node.settings().withTimeout(Duration.ofSeconds(3)));
      boolean drains = arguments[0].equals("drain");
      awaitConnection(client);
      var scope =
          client.withReservationAsync(
              Request.Decide.reserve("w", "k", Amounts.of("tokens", 9), 600_000),
              open -> {
                hold.complete(open);
                return drains ? new CompletableFuture<Void>() : billing;
              });
      CompletableFuture.anyOf(hold, scope.exceptionally(failure -> null)).join();
      if (drains && hold.isDone()) {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> drain(hold.join(), billing)));
      }
      System.exit(0);
    }

    /** On a busy machine, a new JVM's first call can outlast the timeout. */
    private static void awaitConnection(TallyhallClient client) {
      Request.Decide check = Request.Decide.check("w", Amounts.of("tokens", 1));
      for (int tries = 0; tries < 20; tries++) {
        if (client.decide(check).status() == Status.ALLOWED) {
          return;
        }
      }
    }

    private static void drain(Reservation hold, CompletableFuture<Void> billing) {
      billing.join();
      for (int i = 0; i < USES; i++) {
        hold.use("tokens", 1);
      }
    }

    private static Answer answer(Request.Decide request, CompletableFuture<Void> billing) {
      System.out.println("sent " + request.op() + " " + request.amounts().get("tokens"));
      if (request.op() == Op.CHECK) {
        return new Answer.Allowed(1, null, false);
      } else if (request.op() == Op.RESERVE) {
        return new Answer.Allowed(1, new Answer.HoldView(HoldState.OPEN, 2), false);
      }
      billing.complete(null);
      return new Answer.Retry(Status.BUSY, "no leader", 100, null);
    }
  }
}
