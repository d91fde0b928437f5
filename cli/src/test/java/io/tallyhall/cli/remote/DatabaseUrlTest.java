package io.tallyhall.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DatabaseUrlTest {
  @Test
  void itIsWrittenAsForPsql() {
    assertThat(DatabaseUrl.parse("postgres://a%40b+c@db_1:5433/books?sslmode=verify-full"))
        .isEqualTo(
            new DatabaseUrl("jdbc:postgresql://db_1:5433/books?sslmode=verify-full", "a@b+c"));
    assertThat(DatabaseUrl.parse("postgresql://[::1]/books"))
        .isEqualTo(new DatabaseUrl("jdbc:postgresql://[::1]/books", null));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "postgresql://me:secret@host/books",
        "postgresql://host/books?user=me&password=secret",
        "postgresql://me:secret word@host/books",
        "mysql://host/secret",
        "postgresql://secret",
        "secret"
      })
  void aPasswordOrAnotherFormIsRefusedAndNotRepeated(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> DatabaseUrl.parse(text))
        .withMessageStartingWith("--into")
        .withMessageNotContaining("secret");
  }
}
