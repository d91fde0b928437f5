package io.tallyhall.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.HttpMethod;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RoutesTest {
  private static Map<String, String> parameters(String url) {
    Routes routes = new Routes();
    routes.add("GET /w/{workspace}/usage?at", Routes.Guard.PUBLIC, _ -> {});
    routes.add("GET /nodes/{name}", Routes.Guard.PUBLIC, _ -> {});
    return ((Routes.Found) routes.match(HttpMethod.GET, url)).parameters();
  }

  @Test
  void aWorkspaceMayBeNamedInTheQueryInPlaceOfADash() {
    assertThat(parameters("/w/-/usage?at=1&workspace=..%2Fa"))
        .isEqualTo(Map.of("workspace", "../a", "at", "1"));
    assertThat(parameters("/w/-/usage")).isEqualTo(Map.of("workspace", "-"));
  }

  @Test
  void aCallNeverNamesTwoWorkspaces() {
    assertThatThrownBy(() -> parameters("/w/a/usage?workspace=b"))
        .hasMessageContaining("not a query parameter");
    assertThatThrownBy(() -> parameters("/w/-/usage?workspace=-&workspace=b"))
        .hasMessageContaining("only once");
    assertThatThrownBy(() -> parameters("/nodes/-?workspace=b"))
        .hasMessageContaining("not a query parameter");
  }
}
