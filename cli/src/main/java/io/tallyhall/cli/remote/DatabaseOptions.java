package io.tallyhall.cli.remote;

import java.sql.DriverManager;
import java.sql.DriverPropertyInfo;
import java.sql.SQLException;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The options of a database's URL. The driver ignores any that it does not know. */
final class DatabaseOptions {
  private static final String ANY_DATABASE = "jdbc:postgresql:any";

  /** From the names of {@code psql} to the driver's, where they differ. */
  private static final Map<String, String> NAMES =
      Map.of(
          "application_name", "ApplicationName",
          "channel_binding", "channelBinding",
          "connect_timeout", "connectTimeout",
          "gssencmode", "gssEncMode",
          "require_auth", "requireAuth",
          "sslnegotiation", "sslNegotiation");

  /** The same where the values differ too. A follower has no use for a standby. */
  private static final Map<String, String> SETTINGS =
      Map.of(
          "target_session_attrs=any", "targetServerType=primary",
          "target_session_attrs=primary", "targetServerType=primary",
          "target_session_attrs=read-write", "targetServerType=primary",
          "load_balance_hosts=disable", "loadBalanceHosts=false",
          "load_balance_hosts=random", "loadBalanceHosts=true",
          "keepalives=0", "tcpKeepAlive=false",
          "keepalives=1", "tcpKeepAlive=true");

  private DatabaseOptions() {}

  /** With its question mark. Throws {@link IllegalArgumentException} unless all will be obeyed. */
  static String forDriver(String query) {
    return query.isEmpty()
        ? ""
        : Stream.of(query.split("&"))
            .map(option -> translate(SETTINGS.getOrDefault(option, option)))
            .collect(Collectors.joining("&", "?", ""));
  }

  private static String translate(String option) {
    String[] parts = option.split("=", 2);
    String name = NAMES.getOrDefault(parts[0], parts[0]);
    if (parts.length < 2 || known().noneMatch(it -> it.name.equals(name) && takes(it, parts[1]))) {
      boolean isAName = parts.length == 2 && parts[0].matches("[A-Za-z_]{1,40}");
      throw new IllegalArgumentException(
          "--into cannot obey " + (isAName ? "that " + parts[0] : "one of its options"));
    }
    return name + "=" + parts[1];
  }

  private static boolean takes(DriverPropertyInfo option, String value) {
    return option.choices == null || Stream.of(option.choices).anyMatch(value::equals);
  }

  private static Stream<DriverPropertyInfo> known() {
    try {
      return Stream.of(
          DriverManager.getDriver(ANY_DATABASE).getPropertyInfo(ANY_DATABASE, new Properties()));
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }
}
