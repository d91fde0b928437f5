package io.tallyhall.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WebhookTest {
  private static final String URL = "http://shop.invalid/new_alerts";

  @Test
  void eachSecretIsNew() {
    assertThat(Webhook.withNewSecret(URL)).isNotEqualTo(Webhook.withNewSecret(URL));
    assertThat(Webhook.withNewSecret(URL).hasGuessableSecret()).isFalse();
  }

  @Test
  void aUrlThatAnEarlierReleaseStoredIsStillRead() {
    String stored = "http://shop.invalid:0/\n" + Webhook.withNewSecret(URL).secret();
    assertThat(Webhook.in(Map.of(Webhook.SETTING, stored)).settingValue()).isEqualTo(stored);
  }

  @Test
  void aHostMayHaveAnUnderscore() {
    assertThat(Webhook.withNewSecret("http://billing_api.invalid:80/alerts"))
        .hasToString("billing_api.invalid:80");
  }

  @ParameterizedTest
  @CsvSource({
    "https://billing_api.invalid/alerts, underscore",
    "http://ann:pw@shop.invalid/, user name",
    "ftp://shop.invalid/, http://",
    "http://shop.invalid/a b, spaces",
    "http:///alerts, a host",
    "http://shop.invalid:70000/, port",
    "http://shop.invalid/%zz, malformed"
  })
  void aRefusalNamesTheRuleThatTheUrlBreaks(String url, String rule) {
    assertThatThrownBy(() -> Webhook.withNewSecret(url)).hasMessageContaining(rule);
  }
}
