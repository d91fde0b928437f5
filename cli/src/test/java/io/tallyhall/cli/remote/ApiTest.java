package io.tallyhall.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Status;
import io.tallyhall.cli.ProcessCluster;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Resending, against stand-ins that each follow a script and then repeat its last step. */
class ApiTest {
  private static final String LIMIT = Api.limitPath("acme", "tokens");
  private static final int AMPLE_SECONDS = 60;

  private final List<HttpServer> servers = new ArrayList<>();
  private final List<String> keys = new CopyOnWriteArrayList<>();
  private final List<String> targets = new CopyOnWriteArrayList<>();
  private final List<String> tickets = new CopyOnWriteArrayList<>();

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void aChangeOfLimitInDoubtIsResentUnderAKeyOfItsOwn() throws IOException {
    Api api = api(AMPLE_SECONDS, node("unknown ok unknown ok"));
    api.changeLimit("PUT", LIMIT, Api.body());
    api.changeLimit("DELETE", LIMIT, null);
    assertThat(keys).containsExactly(keys.get(0), keys.get(0), keys.get(2), keys.get(2));
    assertThat(keys.get(0)).isNotBlank().isNotEqualTo(keys.get(2));
  }

  @Test
  void eachAttemptAtAChangeHasATicketOfItsOwn() throws IOException {
    api(AMPLE_SECONDS, node("7 moving 8 ok")).changeLimit("PUT", LIMIT, Api.body());
    assertThat(tickets).containsExactly("none", "7", "none", "8");
  }

  @ParameterizedTest
  @ValueSource(strings = {"unknown", "drop", "hang"})
  void aChangeWithoutAKeyKeepsTheTicketOfAnAttemptInDoubt(String fault) throws IOException {
    api(AMPLE_SECONDS, node("6 moving 7 " + fault + " moving ok"))
        .send("POST", "/v1/x", null, true);
    assertThat(tickets).containsExactly("none", "6", "none", "7", "7", "7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"dead", "hang", "drop", "busy", "unknown", "proxy"})
  void everyKindOfCallGetsPastOneBadNode(String fault) throws IOException {
    String bad = fault.equals("dead") ? deadNode() : node(fault);
    String good = node("ok");
    assertThat(api(AMPLE_SECONDS, bad, good).get("/v1/x").path("status").asText()).isEqualTo("ok");
    assertThat(
            api(AMPLE_SECONDS, bad, good)
                .send("POST", "/v1/x", null, false)
                .path("status")
                .asText())
        .isEqualTo("ok");
  }

  @ParameterizedTest
  @ValueSource(strings = {"hang ok", "proxy proxy proxy proxy drop moving ok"})
  void oneAddressIsTriedAgainUntilTheTimeout(String script) throws IOException {
    Api api = api(AMPLE_SECONDS, node(script));
    api.changeLimit("PUT", LIMIT, Api.body());
    assertThat(api.hasResentInDoubt()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "moving not_found, not_found",
    "unknown not_found, unknown",
    "drop conflict, unknown",
    "proxy unauthorized, unknown",
    "unknown moving invalid, unknown"
  })
  void noRefusalOfAChangeIsBelievedAfterAnAttemptInDoubt(String script, String status)
      throws IOException {
    Api api = api(AMPLE_SECONDS, node(script));
    assertThatThrownBy(() -> api.changeLimit("DELETE", LIMIT, null))
        .hasMessageStartingWith(status)
        .hasMessageContaining(script.replaceAll(".* ", ""));
  }

  @ParameterizedTest
  @ValueSource(strings = {"unknown busy", "hang not_found", "hang"})
  void aChangeInDoubtAtTheTimeoutIsUnknown(String script) throws IOException {
    Api api = api(1, node(script));
    assertThatThrownBy(() -> api.changeLimit("PUT", LIMIT, Api.body()))
        .hasMessageStartingWith("unknown");
  }

  @ParameterizedTest
  @CsvSource({
    "lookup, not_found, not_found",
    "commit, expired, expired",
    "record, no_limit, unknown",
    "refund, conflict, unknown"
  })
  void aReadOrAKeysRecordIsBelievedInSpiteOfDoubt(String op, String later, String status)
      throws IOException {
    Api api = api(AMPLE_SECONDS, node("unknown " + later));
    assertThatThrownBy(() -> api.decide(op, Api.body())).hasMessageStartingWith(status);
  }

  @Test
  void aRefusedReadDoesNotSayThatNothingWasCharged() throws IOException {
    Api api = api(2, node("busy"));
    assertThatThrownBy(() -> api.decide("lookup", Api.body()))
        .hasMessageContaining("nothing could be read")
        .hasMessageNotContaining("charged");
  }

  @Test
  void whatCannotBeRepeatedIsNotResentInDoubt() throws IOException {
    Api api = api(AMPLE_SECONDS, node("moving drop ok"));
    assertThatThrownBy(() -> api.send("POST", "/v1/x", null, false))
        .hasMessageStartingWith("unknown");
    assertThat(keys).hasSize(2);
  }

  @Test
  void theMakingOfATokenIsResentInDoubt() throws IOException {
    Api api = api(AMPLE_SECONDS, node("drop ok"));
    assertThat(new TokensCommand.Create().ask(api).path("status").asText()).isEqualTo("ok");
  }

  @Test
  void butTheMakingOfAWebhooksNewSecretIsNot() throws IOException {
    var set = new WebhookCommand.SetUrl();
    set.newSecret = true;
    Api api = api(AMPLE_SECONDS, node("drop ok"));
    assertThatThrownBy(() -> set.ask(api)).hasMessageStartingWith("unknown");
  }

  @Test
  void anAddressThatIsNoNodeIsGivenUpUnlessATimeoutWasAskedFor() throws IOException {
    List<String> urls = List.of(node("proxy"));
    Api api = new Api(new Endpoints(null, urls, "", Duration.ofHours(1), false));
    assertThatThrownBy(() -> api.get("/v1/x")).hasMessageContaining("without Tallyhall's JSON");
  }

  @Test
  void aNameThatAProxyWouldTakeForAWayUpIsSentInTheQuery() throws IOException {
    Api api = api(AMPLE_SECONDS, node("ok"));
    api.get(Api.workspacePath("../../..") + "/usage?at=1");
    api.changeLimit("PUT", Api.limitPath("a/..", "tokens"), Api.body());
    api.get(Api.workspacePath("a../b") + "/usage");
    assertThat(targets)
        .containsExactly(
            "/v1/workspaces/-/usage?at=1&workspace=..%2F..%2F..",
            "/v1/workspaces/-/limits/tokens?workspace=a%2F..", "/v1/workspaces/a..%2Fb/usage");
  }

  private static Api api(int seconds, String... urls) {
    return new Api(new Endpoints(null, List.of(urls), "", Duration.ofSeconds(seconds), true));
  }

  private static String deadNode() {
    return "http://127.0.0.1:" + ProcessCluster.freePorts(1);
  }

  private String node(String script) throws IOException {
    List<String> steps = new ArrayList<>(List.of(script.split(" ")));
    HttpServer node = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    node.createContext(
        "/",
        exchange -> {
          keys.add(String.valueOf(exchange.getRequestHeaders().getFirst("Idempotency-Key")));
          tickets.add(String.valueOf(exchange.getRequestHeaders().getFirst(Call.TICKET_HEADER)));
          targets.add(exchange.getRequestURI().toString());
          String step = steps.size() > 1 ? steps.removeFirst() : steps.getFirst();
          if (step.equals("hang")) {
            return;
          } else if (step.matches("\\d+")) {
            // Even tickets come as they do from a node of 0.5.0.
            boolean ok =
                Integer.parseInt(step) % 2 == 1
                    && "ticket-ok".equals(exchange.getRequestHeaders().getFirst("Prefer"));
            exchange.sendResponseHeaders(ok ? 200 : 503, 0);
            Api.JSON.writeValue(
                exchange.getResponseBody(),
                Api.body().put("status", ok ? "ticket" : "busy").put("ticket", step));
          } else if (!step.equals("drop")) {
            int code =
                step.equals("proxy")
                    ? 502
                    : Status.valueOf(step.toUpperCase(Locale.ROOT)).httpCode();
            var answer =
                Api.body().put("status", step).put("message", Answer.Retry.nothingCharged(step));
            answer.put("retry_after_ms", step.equals("busy") ? 3_600_000 : 0);
            exchange.sendResponseHeaders(code, 0);
            exchange.getResponseBody().write(answer.toString().getBytes(StandardCharsets.UTF_8));
          }
          exchange.close();
        });
    node.start();
    servers.add(node);
    return "http://127.0.0.1:" + node.getAddress().getPort();
  }
}
