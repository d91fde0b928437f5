package io.tallyhall.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateWatchTest {
  private final List<String> log = new ArrayList<>();
  private Instant now = Instant.parse("2030-01-01T00:00:00Z");
  @TempDir Path folder;

  @BeforeEach
  void issue() throws IOException {
    CertificateAuthority.issue(folder, List.of(), List.of(), now);
  }

  @Test
  void aRunningNodeWarnsDailyAndThenFailsEveryMinute() throws IOException {
    CertificateWatch watch = watch();
    Instant end = validity().end();
    checkUntil(watch, end.minus(Duration.ofDays(30)), Duration.ofHours(1));
    assertThat(log).isEmpty();

    checkUntil(watch, end, Duration.ofHours(1));
    assertThat(watch.holds()).isTrue();
    assertThat(log).hasSize(30).allMatch(line -> line.matches("WARN.*in turn"));

    log.clear();
    checkUntil(watch, end.plus(Duration.ofMinutes(3)), Duration.ofSeconds(1));
    assertThat(watch.holds()).isFalse();
    assertThat(log).hasSize(3).allMatch(line -> line.matches("ERROR.*node.pem expired.*together"));
  }

  @Test
  void aNodeDoesNotStartOutsideItsCertificatesTime() {
    now = Instant.parse("2033-01-01T00:00:00Z");
    assertThatThrownBy(this::watch).hasMessageContainingAll("node.pem expired", "credentials");
    now = Instant.parse("2029-01-01T00:00:00Z");
    assertThatThrownBy(this::watch).hasMessageContainingAll("not valid until", "clock");
  }

  @Test
  void theAuthoritysEndCountsToo() throws IOException {
    now = Instant.parse("2049-06-01T00:00:00Z");
    issue();
    CertificateWatch watch = watch();
    now = Instant.parse("2050-06-01T00:00:00Z");
    watch.check();

    assertThat(watch.holds()).isFalse();
    assertThat(log).singleElement().asString().contains("ca.pem expired", "new folder");
  }

  @Test
  void oneOfTheAuthoritiesMustHaveSigned(@TempDir Path other) throws IOException {
    CertificateAuthority.issue(other, List.of(), List.of(), Instant.EPOCH);
    String stranger = Files.readString(other.resolve("ca.pem"));
    Path trusted = folder.resolve("node/ca.pem");
    Files.writeString(trusted, stranger + Files.readString(trusted));
    assertThat(watch().holds()).isTrue();

    Files.writeString(trusted, stranger);
    assertThatThrownBy(this::watch).hasMessageContaining("is not signed by");
  }

  private void checkUntil(CertificateWatch watch, Instant end, Duration step) {
    while (now.isBefore(end)) {
      now = now.plus(step);
      watch.check();
    }
  }

  private Validity validity() throws IOException {
    return Credentials.read(folder.resolve("node")).validity();
  }

  private CertificateWatch watch() throws IOException {
    return new CertificateWatch(validity(), () -> now, (level, line) -> log.add(level + line));
  }
}
