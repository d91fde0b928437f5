package io.tallyhall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;

/** What one run of the command line came to. */
record CommandResult(int code, String out, String err) {
  static CommandResult against(String url, String line) {
    return of(line + " --url " + url);
  }

  static CommandResult of(String line) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int code =
        Main.commandLine()
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(err, true))
            .execute(line.split(" "));
    return new CommandResult(code, out.toString(), err.toString());
  }

  String ok() {
    assertThat(code).as(err).isZero();
    return out;
  }

  JsonNode json() throws IOException {
    return new JsonMapper().readTree(out);
  }
}
