package io.tallyhall.yardstick;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A primary and two quorum standbys; one function call and one commit decide a batch. */
final class Postgres extends Peer {
  private static final boolean AS_ROOT = System.getProperty("user.name").equals("root");
  private static final int SEGMENT_BYTES = 16 << 20;
  private static final int SPARE_SEGMENTS = 64;

  Postgres(int port) throws IOException {
    super(port);
  }

  @Override
  void start(List<String> settings) throws Exception {
    if (AS_ROOT) {
      runToEnd(List.of("chown", "nobody", data.toString()));
    }
    runToEnd(
        command("initdb", "-D", "0", "-U", "yardstick", "-A", "trust", "--locale=C", "--no-sync"));
    Files.writeString(
        data.resolve("0/postgresql.conf"),
        resource("postgresql.conf") + String.join("\n", settings),
        StandardOpenOption.APPEND);
    for (int node = 0; node < NODES; node++) {
      if (node > 0) {
        runToEnd(
            command(
                "pg_basebackup",
                "-h",
                "127.0.0.1",
                "-p",
                "" + port,
                "-U",
                "yardstick",
                "-D",
                "" + node,
                "-R",
                "-c",
                "fast",
                "--no-sync"));
      }
      startServer(
          command(
              "postgres", "-D", "" + node, "-p", "" + (port + node), "-c", "cluster_name=n" + node),
          "ready to accept");
    }
    try (JdbcConnection primary = connect(0);
        Statement statement = primary.jdbc.createStatement()) {
      await(
          "both standbys",
          () ->
              primary
                      .column(
                          "select count(*) from pg_stat_replication where sync_state = 'quorum'")[0]
                  == 2);
      statement.execute(resource("charge.sql"));
      addSpareSegments(primary.column("select (pg_current_wal_lsn() - '0/0')::bigint")[0]);
    }
  }

  /** A server in long use recycles its log's files; a new one would stall commits to make each. */
  private void addSpareSegments(long logEnd) throws IOException, InterruptedException {
    byte[] zeros = new byte[SEGMENT_BYTES];
    for (int node = 0; node < NODES; node++) {
      for (int i = 1; i <= SPARE_SEGMENTS; i++) {
        String name = "%08X%016X".formatted(1, logEnd / SEGMENT_BYTES + i);
        Files.write(data.resolve(node + "/pg_wal/" + name), zeros);
      }
    }
    if (AS_ROOT) {
      runToEnd(List.of("chown", "-R", "nobody", data.toString()));
    }
    runToEnd(List.of("sync", "--file-system", data.toString()));
  }

  @Override
  JdbcConnection connect(int node) throws SQLException {
    return new JdbcConnection(
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:"
                + (port + node)
                + "/postgres?user=yardstick&prepareThreshold=1"));
  }

  @Override
  boolean needsRouting() {
    return true;
  }

  @Override
  void stop(Process server) throws IOException, InterruptedException {
    new ProcessBuilder("sh", "-c", "kill -QUIT " + server.pid()).start().waitFor();
  }

  /** PostgreSQL does not run as root. */
  private static List<String> command(String name, String... arguments) {
    Stream<String> user =
        AS_ROOT
            ? Stream.of("setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups")
            : Stream.of();
    return Stream.of(user, Stream.of(program(name)), Stream.of(arguments))
        .flatMap(it -> it)
        .toList();
  }

  final class JdbcConnection extends Connection {
    private final java.sql.Connection jdbc;
    private boolean commitsDurably = true;

    JdbcConnection(java.sql.Connection jdbc) {
      this.jdbc = jdbc;
    }

    /** Its commit follows all earlier ones in the log. */
    @Override
    void awaitDurable() throws SQLException {
      execute("select pg_logical_emit_message(true, '', '')");
    }

    private void execute(String sql) throws SQLException {
      try (PreparedStatement statement = jdbc.prepareStatement(sql)) {
        statement.execute();
      }
    }

    @Override
    boolean decide(List<TrafficKind.Charge> batch, boolean durably) throws SQLException {
      if (durably != commitsDurably) {
        execute("set synchronous_commit = " + durably);
        commitsDurably = durably;
      }
      try (PreparedStatement call = jdbc.prepareStatement("select * from charge_batch(?, ?, ?)")) {
        call.setObject(1, batch.stream().map(TrafficKind.Charge::key).toArray(UUID[]::new));
        call.setObject(2, batch.stream().mapToInt(TrafficKind.Charge::limit).toArray());
        call.setObject(3, batch.stream().mapToLong(TrafficKind.Charge::amount).toArray());
        try (ResultSet refused = call.executeQuery()) {
          return !refused.next();
        }
      }
    }

    @Override
    public long[] used(int limits) throws SQLException {
      return column("select used from limits order by id limit " + limits);
    }

    @Override
    public boolean hasKeys(long count) throws SQLException {
      return column("select count(*) from decisions")[0] == count;
    }

    @Override
    public void close() throws SQLException {
      jdbc.close();
    }

    private long[] column(String query) throws SQLException {
      LongStream.Builder values = LongStream.builder();
      try (Statement statement = jdbc.createStatement();
          ResultSet rows = statement.executeQuery(query)) {
        while (rows.next()) {
          values.add(rows.getLong(1));
        }
      }
      return values.build().toArray();
    }
  }
}
