package io.tallyhall.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLDecoder;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** A PostgreSQL database, named as {@code psql} takes it. No message repeats what was given. */
record DatabaseUrl(String jdbc, @Nullable String user) {
  private static final String FORM = "--into must be like postgresql://USER@HOST:5432/DATABASE";

  /** So that a server which has gone silent is noticed. */
  private static final String SILENCE_SECONDS = "120";

  static DatabaseUrl parse(String text) {
    URI url;
    try {
      url = new URI(text);
    } catch (URISyntaxException _) {
      throw new IllegalArgumentException(FORM);
    }
    if (!text.matches("postgres(ql)?://[^/]+/[^/?#]+(\\?[^#]*)?")) {
      throw new IllegalArgumentException(FORM);
    }
    String authority = url.getRawAuthority();
    int at = authority.lastIndexOf('@');
    String user =
        at < 0 ? null : URLDecoder.decode(authority.substring(0, at).replace("+", "%2B"), UTF_8);
    String query = requireNonNullElse(url.getRawQuery(), "");
    if (authority.substring(0, at + 1).contains(":") || query.matches("(?i).*password=.*")) {
      throw new IllegalArgumentException(
          "--into takes no password, which other users could see; put it in PGPASSWORD or ~/.pgpass");
    }
    String place =
        authority.substring(at + 1) + url.getRawPath() + DatabaseOptions.forDriver(query);
    // The driver would read a plus as a space.
    return new DatabaseUrl("jdbc:postgresql://" + place.replace("+", "%2B"), user);
  }

  Connection connect() throws SQLException {
    Properties settings = new Properties();
    settings.setProperty("ApplicationName", "tallyhall feed");
    settings.setProperty("socketTimeout", SILENCE_SECONDS);
    settings.setProperty("targetServerType", "primary");
    // A pooler may give each transaction another connection, which lacks a named statement.
    settings.setProperty("prepareThreshold", "0");
    if (user != null) {
      settings.setProperty("user", user);
    }
    String password = System.getenv("PGPASSWORD");
    if (password != null) {
      settings.setProperty("password", password);
    }
    return DriverManager.getConnection(jdbc, settings);
  }
}
