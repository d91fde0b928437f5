package io.tallyhall.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.tallyhall.api.Amounts;
import io.tallyhall.api.Status;
import io.tallyhall.client.ClientSettings;
import io.tallyhall.client.TallyhallClient;
import io.tallyhall.server.net.Address;
import io.tallyhall.server.security.CertificateAuthority;
import io.tallyhall.server.security.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster with credentials: TLS on every port, and tokens on both protocols. */
class SecurityTest {
  @TempDir static Path dir;
  private static ProcessCluster cluster;
  private static SslContext trust;
  private static HttpClient https;
  private static Http admin;

  @BeforeAll
  static void start() throws Exception {
    CertificateAuthority.issue(dir.resolve("ours"), List.of(), List.of());
    cluster =
        ProcessCluster.start(
            dir.resolve("cluster"), 3, "--credentials=" + dir.resolve("ours/node"));
    trust =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(dir.resolve("ours/ca.pem").toFile())
            .build();
    https = Http.builder().sslContext(((JdkSslContext) trust).context()).build();
    admin = caller(0, Files.readString(dir.resolve("ours/admin.token")).strip());
    admin.putLimit("a", "tokens", 100);
    admin.putLimit("b", "tokens", 100);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void onlyHealthNeedsNoToken() {
    Http nobody = new Http(https, cluster.url(0), List.of());
    nobody.get("/health/ready").expect(200, "ok");
    assertThat(
            nobody
                .charge("a", "k", 1)
                .expect(401, "unauthorized")
                .headers()
                .firstValue("WWW-Authenticate"))
        .hasValue("Bearer");
    nobody.get("/metrics").expect(401, "unauthorized");
    nobody.post("/v1/batch", "{'requests':[]}").expect(401, "unauthorized");
    caller(0, "wrong").get("/v1/admin/nodes").expect(401, "unauthorized");
  }

  @ParameterizedTest
  @CsvSource({
    "decide,  200, 200, 403, 403, 403",
    "read,    403, 200, 403, 200, 403",
    "billing, 403, 200, 200, 403, 403",
    "admin,   200, 200, 200, 200, 200"
  })
  void eachScopeOpensItsOwnCalls(
      String scope, int charge, int usage, int grant, int nodes, int tokens)
      throws InterruptedException {
    Http http = caller(1, token(scope, "'scopes':['" + scope + "']"));
    assertThat(
            List.of(
                http.charge("a", scope, 1).code(),
                http.get("/v1/workspaces/a/usage").code(),
                http.get("/v1/workspaces/a/subjects/ann/usage").code(),
                http.post("/v1/workspaces/a/limits/tokens/grants", "{'key':'g','amount':1}").code(),
                http.get("/v1/admin/nodes").code(),
                http.get("/v1/admin/tokens").code()))
        .containsExactly(charge, usage, usage, grant, nodes, tokens);
  }

  @Test
  void eachChangeIsLoggedWithItsTokensName() throws InterruptedException {
    Http http = caller(1, token("till", "'scopes':['billing']"));
    http.putLimit("logged", "tokens", 100);
    http.post("/v1/workspaces/logged/limits/tokens/grants", "{'key':'g','amount':5}")
        .expect(200, "granted");
    http.send("PUT", "/v1/plans/pro", "{'limits':{'tokens':{'limit':9,'period':'month'}}}")
        .expect(200, "ok");
    for (String change : List.of("put the limit tokens", "granted 5", "put the plan pro")) {
      ProcessCluster.await(
          "the log says that till has " + change,
          () -> log(1).contains("The token till has " + change));
    }
  }

  @Test
  void aBoundTokenSeesOnlyItsWorkspace() throws InterruptedException {
    Http http = caller(2, token("bound", "'scopes':['decide','read'],'workspace':'a'"));
    http.charge("a", "bound", 1).expect(200, "allowed");
    http.decide("charge", "b", "bound", ",'amounts':{'tokens':1},'include_usage':true")
        .expect(403, "forbidden")
        .without("/usage");
    http.post("/v1/batch", "{'requests':[{'op':'lookup','workspace':'b','key':'k'}]}")
        .with("/answers/0/status", "'forbidden'");
    http.get("/v1/workspaces").expect(403, "forbidden");
    http.get("/v1/admin/ranges").expect(403, "forbidden");
  }

  @Test
  void revokingATokenEndsItsOpenBinaryConnectionsToo() throws Exception {
    String token = token("revoked", "'scopes':['decide'],'workspace':'a'");
    try (TallyhallClient client =
        new TallyhallClient(
            ClientSettings.of(List.of(cluster.binary(0)))
                .withTls(((JdkSslContext) trust).context())
                .withToken(token))) {
      Amounts one = Amounts.of("tokens", 0);
      assertThat(client.charge("a", one).status()).isEqualTo(Status.ALLOWED);
      assertThat(client.charge("b", one).status()).isEqualTo(Status.FORBIDDEN);
      admin.send("DELETE", "/v1/admin/tokens/revoked", "").expect(200, "ok");
      ProcessCluster.await(
          "the token is refused", () -> client.charge("a", one).status() == Status.UNAUTHORIZED);
    }
  }

  @Test
  void aCallIsJudgedWhenItRuns() throws Exception {
    String token = token("late", "'scopes':['admin']");
    String body = "{\"name\":\"backdoor\",\"scopes\":[\"admin\"]}";
    String charge = "{\"workspace\":\"a\",\"key\":\"late\",\"amounts\":{\"tokens\":0}}";
    Address node = Address.parse(cluster.url(0).replace("https://", ""));
    try (Socket socket =
        ((JdkSslContext) trust)
            .context()
            .getSocketFactory()
            .createSocket(node.host(), node.port())) {
      socket.setSoTimeout(30_000);
      String ticket = admin.once("DELETE", "/v1/admin/tokens/late", new byte[0]).text("/ticket");
      String headers =
          "Authorization: Bearer %s\r\nTallyhall-Ticket: %s\r\n".formatted(token, ticket);
      String requests =
          HttpProtocolTest.request("DELETE /v1/admin/tokens/late", headers, "")
              + HttpProtocolTest.request("POST /v1/charge", headers, charge)
              + HttpProtocolTest.request(
                  "POST /v1/admin/tokens", headers + "Connection: close\r\n", body);
      socket.getOutputStream().write(requests.getBytes(StandardCharsets.US_ASCII));
      assertThat(socket.getInputStream().readAllBytes())
          .asString()
          .contains("revoked late", "unauthorized")
          .doesNotContain("allowed", "backdoor");
    }
  }

  @Test
  void tokensChangeOnlyWithATicketThatNoLaterChangeHasOvertaken() throws Exception {
    String path = "/v1/admin/tokens";
    byte[] make = "{\"name\":\"bare\",\"scopes\":[\"read\"]}".getBytes(StandardCharsets.UTF_8);
    String early = admin.once("POST", path, make).expect(428, "invalid").text("/ticket");
    assertThat(admin.get(path).body()).doesNotContain("bare");

    token("bare", "'scopes':['read']");
    admin.once("DELETE", path + "/bare", new byte[0]).expect(428, "invalid");
    assertThat(admin.get(path).body()).contains("bare");

    admin.send("DELETE", path + "/bare", "").expect(200, "ok");
    admin.header("Tallyhall-Ticket", early).once("POST", path, make).expect(503, "busy");
  }

  @Test
  void aTokenIsNeverStoredOrListed() throws Exception {
    String token = token("secret", "'scopes':['read']");
    assertThat(admin.get("/v1/admin/tokens").body()).contains("secret").doesNotContain(token);
    admin.post("/v1/admin/tokens", "{'name':'secret','scopes':['read']}").expect(409, "conflict");
    admin
        .post("/v1/admin/tokens", "{'name':'twin','scopes':['read'],'token':'" + token + "'}")
        .expect(409, "conflict");
    String admins = Files.readString(dir.resolve("ours/admin.token")).strip();
    admin
        .post("/v1/admin/tokens", "{'name':'twin','scopes':['read'],'token':'" + admins + "'}")
        .expect(400, "invalid");
    try (Stream<Path> paths = Files.walk(dir.resolve("cluster"))) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        assertThat(Files.readString(file, StandardCharsets.ISO_8859_1).contains(token))
            .as(file.toString())
            .isFalse();
      }
    }
  }

  @Test
  void thePeerPortWantsThisClustersCertificate() throws IOException {
    CertificateAuthority.issue(dir.resolve("theirs"), List.of(), List.of());
    SslContext stranger =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(dir.resolve("ours/ca.pem").toFile())
            .keyManager(
                dir.resolve("theirs/node/node.pem").toFile(),
                dir.resolve("theirs/node/node-key.pem").toFile())
            .build();
    assertThat(receiptFromPeerPort(Credentials.read(dir.resolve("ours/node")).toNodes()))
        .isEqualTo('T');
    assertThatThrownBy(() -> receiptFromPeerPort(trust))
        .isInstanceOfAny(SSLException.class, SocketException.class);
    assertThatThrownBy(() -> receiptFromPeerPort(stranger))
        .isInstanceOfAny(SSLException.class, SocketException.class);
  }

  @Test
  void plainHttpIsNotServed() {
    assertThat(new Http(cluster.url(0).replace("https", "http")).isReady()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"TLSv1.3, keep-alive", "TLSv1.3, close", "TLSv1.2, close"})
  void theLastAnswerArrivesBeforeTheConnectionEnds(String version, String connection)
      throws IOException {
    try (SSLSocket socket = dialHttp(version)) {
      String request =
          HttpProtocolTest.request("GET /health/live", "Connection: " + connection + "\r\n", "");
      socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
      if (!connection.equals("close")) {
        socket.shutdownOutput();
      }
      assertThat(socket.getInputStream().readAllBytes()).asString().contains("200 OK", "\"ok\"");
    }
  }

  /** With a cut, each TLS record ends that many bytes into the next request. */
  @ParameterizedTest
  @CsvSource({"0", "40", "-5"})
  void pipelinedChargesAreAllAnsweredAfterTheCallerHasEndedItsSide(int cut) throws IOException {
    String token = Files.readString(dir.resolve("ours/admin.token")).strip();
    admin.putLimit("piped", "tokens", 100);
    try (SSLSocket socket = dialHttp("TLSv1.3")) {
      String unsent = "";
      for (int key = 0; key < 20; key++) {
        String body =
            "{'workspace':'piped','key':'k%d/%d','amounts':{'tokens':1}}".formatted(cut, key);
        String request =
            HttpProtocolTest.request(
                "POST /v1/charge", "Authorization: Bearer " + token + "\r\n", body);
        int at = Math.floorMod(cut, request.length());
        String record = unsent + request.substring(0, at);
        socket.getOutputStream().write(record.getBytes(StandardCharsets.US_ASCII));
        unsent = request.substring(at);
      }
      socket.getOutputStream().write(unsent.getBytes(StandardCharsets.US_ASCII));
      socket.shutdownOutput();
      String answers = new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      assertThat(answers.lines().filter(line -> line.contains("\"allowed\""))).hasSize(20);
    }
  }

  private static SSLSocket dialHttp(String version) throws IOException {
    Address node = Address.parse(cluster.url(0).replace("https://", ""));
    var sockets = ((JdkSslContext) trust).context().getSocketFactory();
    SSLSocket socket = (SSLSocket) sockets.createSocket(node.host(), node.port());
    socket.setEnabledProtocols(new String[] {version});
    socket.setSoTimeout(30_000);
    return socket;
  }

  private static int receiptFromPeerPort(SslContext tls) throws IOException {
    Address peer = Address.parse(cluster.peer(0));
    try (Socket socket =
        ((JdkSslContext) tls).context().getSocketFactory().createSocket(peer.host(), peer.port())) {
      socket.setSoTimeout(30_000);
      socket.getOutputStream().write("TALLYP\0\1".getBytes(StandardCharsets.US_ASCII));
      return socket.getInputStream().read();
    }
  }

  private static String token(String name, String fields) throws InterruptedException {
    String token =
        admin
            .post("/v1/admin/tokens", "{'name':'" + name + "'," + fields + "}")
            .expect(200, "ok")
            .text("/token");
    ProcessCluster.await(
        "every node knows the token",
        () ->
            IntStream.range(0, 3)
                .map(node -> caller(node, token).get("/v1/admin/nodes").code())
                .allMatch(code -> code < 500 && code != 401));
    return token;
  }

  private static String log(int node) {
    try {
      return cluster.log(node);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Http caller(int node, String token) {
    return new Http(https, cluster.url(node), List.of("Authorization", "Bearer " + token));
  }
}
