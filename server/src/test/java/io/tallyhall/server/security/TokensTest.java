package io.tallyhall.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.directory.KnownSettings;
import io.tallyhall.cluster.directory.RestoreMark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokensTest {
  @TempDir Path folder;
  private Tokens tokens;
  private long nowMillis = 100_000;

  @BeforeEach
  void start() throws IOException {
    CertificateAuthority.issue(folder, List.of(), List.of());
    tokens = new Tokens(Credentials.read(folder.resolve("node")), () -> nowMillis);
  }

  @Test
  void anOldCopyGivesNeitherAYesNorANo() throws IOException {
    confirm("app");
    Tokens.Shown wrong = tokens.shown("wrong");
    assertThat(statusOf(tokens.shown("app"))).isEqualTo(Status.OK);

    nowMillis += 10_001;

    assertThat(statusOf(tokens.shown("app"))).isEqualTo(Status.BUSY);
    assertThat(statusOf(wrong)).isEqualTo(Status.BUSY);
    assertThat(tokens.areCurrent()).isFalse();
    String admin = Files.readString(folder.resolve("admin.token")).strip();
    assertThat(statusOf(tokens.shown(admin))).isEqualTo(Status.OK);
  }

  @Test
  void aTokenIsWrongOnlyByACopyThatWasConfirmedAfterItWasShown() {
    confirm();
    Tokens.Shown fresh = tokens.shown("fresh");
    Tokens.Shown wrong = tokens.shown("wrong");
    assertThat(tokens.accessOf(fresh)).isEqualTo(Tokens.UNCONFIRMED);

    nowMillis += 4_000;
    assertThat(tokens.accessOf(fresh)).isNotEqualTo(Tokens.UNCONFIRMED);
    assertThat(statusOf(fresh)).isEqualTo(Status.BUSY);

    confirm("fresh");
    assertThat(statusOf(fresh)).isEqualTo(Status.OK);
    assertThat(statusOf(wrong)).isEqualTo(Status.UNAUTHORIZED);
  }

  private void confirm(String... secrets) {
    TreeMap<String, String> values = new TreeMap<>();
    for (String secret : secrets) {
      var token =
          new StoredToken(
              secret, StoredToken.hash(secret), new Access.Granted(List.of(Scope.READ), null));
      values.put(StoredToken.settingKey(secret), token.settingValue());
    }
    tokens.update(
        new KnownSettings(values, nowMillis, nowMillis, () -> {}),
        RestoreMark.isUnfinished(values));
  }

  private Status statusOf(Tokens.Shown token) {
    Answer refusal = tokens.accessOf(token).refuse(Scope.READ);
    return refusal == null ? Status.OK : refusal.status();
  }
}
