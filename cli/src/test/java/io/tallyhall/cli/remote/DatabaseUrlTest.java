package io.tallyhall.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
  @CsvSource({
    "a+b?target_session_attrs=read-write, a%2Bb?targetServerType=primary",
    "b?channel_binding=require&connect_timeout=3, b?channelBinding=require&connectTimeout=3",
    "b?sslmode=prefer&sslrootcert=/ca.pem&user=me, b?sslmode=prefer&sslrootcert=/ca.pem&user=me",
    "b?socketTimeout=2&options=-c%20a=b, b?socketTimeout=2&options=-c%20a=b",
    "b?require_auth=scram-sha-256&gssencmode=disable, b?requireAuth=scram-sha-256&gssEncMode=disable"
  })
  void itsOptionsGetTheDriversNames(String given, String translated) {
    assertThat(DatabaseUrl.parse("postgresql://h/" + given).jdbc())
        .isEqualTo("jdbc:postgresql://h/" + translated);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "postgresql://me:secret@host/books",
        "postgresql://host/books?user=me&password=secret",
        "postgresql://me:secret word@host/books",
        "postgresql://host/books?sslpassword=secret",
        "postgresql://host/books?sslcrl=secret",
        "postgresql://host/books?channel_binding=secret",
        "postgresql://host/books?target_session_attrs=standby",
        "postgresql://host/books?secret",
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
