package io.tallyhall.cli.remote;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.ssl.JdkSslContext;
import io.tallyhall.files.TextFile;
import io.tallyhall.transport.LinkSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** What these commands share: how to reach the cluster, and the choice of table or JSON. */
abstract class RemoteCommand implements Callable<Integer> {
  private static final int SHARED = 100;

  @Spec @Nullable CommandSpec spec;

  @Option(names = "--json", order = SHARED, description = "Print JSON, for scripts.")
  boolean json;

  @Option(
      names = "--url",
      order = SHARED,
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      paramLabel = "URL",
      defaultValue = "${env:TALLYHALL_URL:-http://127.0.0.1:7400}",
      description = "One or more nodes (TALLYHALL_URL, or ${DEFAULT-VALUE}).")
  List<String> urls = List.of();

  @Option(
      names = "--token-file",
      order = SHARED,
      paramLabel = "FILE",
      description = "Holds a bearer token (or put the token in TALLYHALL_TOKEN).")
  @Nullable Path tokenFile;

  @Option(
      names = "--ca",
      order = SHARED,
      paramLabel = "FILE",
      defaultValue = "${env:TALLYHALL_CA}",
      description = "The cluster's ca.pem, for https (TALLYHALL_CA).")
  @Nullable Path authority;

  @Option(
      names = "--timeout",
      order = SHARED,
      paramLabel = "SECONDS",
      description = "How long to keep trying a call (${DEFAULT-VALUE}).")
  int timeoutSeconds = 30;

  /** Makes the calls, and returns what {@code --json} prints. */
  abstract JsonNode ask(Api api) throws IOException;

  /** Prints that for people. */
  void show(JsonNode answer, PrintWriter out) throws IOException {
    out.println(answer.path("message").asText());
  }

  boolean succeeded(JsonNode answer) {
    return true;
  }

  void showJson(JsonNode answer, PrintWriter out) throws IOException {
    out.println(answer.toPrettyString());
  }

  PrintWriter err() {
    return requireNonNull(spec).commandLine().getErr();
  }

  @Override
  public final Integer call() throws IOException {
    PrintWriter out = requireNonNull(spec).commandLine().getOut();
    try {
      JsonNode answer = ask(connect());
      if (json) {
        showJson(answer, out);
      } else {
        show(answer, out);
      }
      if (out.checkError()) {
        throw new IOException("the output could not be written");
      }
      return succeeded(answer) ? 0 : 1;
    } catch (Api.Refusal refusal) {
      if (json) {
        out.println(refusal.answer.toPrettyString());
      }
      throw refusal;
    }
  }

  private Api connect() {
    for (String url : urls) {
      if (url.contains("@")) {
        // It would not be sent, and messages name the URL.
        throw new IllegalArgumentException("--url takes no user or password; give --token-file");
      } else if (!url.strip().matches("https?://[^/\\s]+(/\\S*)?")) {
        throw new IllegalArgumentException("--url must be like http://127.0.0.1:7400, not " + url);
      }
    }
    if (timeoutSeconds < 1) {
      throw new IllegalArgumentException("--timeout must be 1 second or more");
    }
    SSLContext trust = authority == null ? null : trusting(authority);
    String token =
        tokenFile != null
            ? TextFile.readToken(tokenFile)
            : System.getenv().getOrDefault("TALLYHALL_TOKEN", "");
    if (!token.strip().matches("[!-~]*")) {
      throw new IllegalArgumentException("the token must be one word of ASCII");
    }
    return new Api(
        new Endpoints(
            trust,
            urls.stream().map(url -> url.strip().replaceFirst("/$", "")).toList(),
            token.strip(),
            Duration.ofSeconds(timeoutSeconds),
            requireNonNull(spec).commandLine().getParseResult().hasMatchedOption("--timeout")));
  }

  private static SSLContext trusting(Path caFile) {
    try {
      return ((JdkSslContext) LinkSettings.trusting(caFile)).context();
    } catch (IOException e) {
      throw new IllegalArgumentException("--ca: cannot read a certificate from " + caFile, e);
    }
  }
}
