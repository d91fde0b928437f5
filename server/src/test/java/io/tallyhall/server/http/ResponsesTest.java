package io.tallyhall.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.FullHttpResponse;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResponsesTest {
  @ParameterizedTest
  @CsvSource({"BUSY, true", "UNKNOWN, true", "CONFLICT, false"})
  void aFailedAdminCallSaysWhenToResendIfThatCanHelp(Status status, boolean helps) {
    FullHttpResponse response = AdminEndpoints.response(new AdminReply.Failed(status, "why"));
    String body = response.content().toString(StandardCharsets.UTF_8);
    response.release();
    assertThat(response.status().code()).isEqualTo(status.httpCode());
    assertThat(response.headers().contains("Retry-After")).isEqualTo(helps);
    assertThat(body.contains("retry_after_ms")).isEqualTo(helps);
  }
}
