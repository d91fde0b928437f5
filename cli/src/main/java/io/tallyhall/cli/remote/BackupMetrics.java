package io.tallyhall.cli.remote;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tallyhall.cli.backup.BackupRounds;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** The figures of {@code backup --every}, for Prometheus. Thread-safe. */
final class BackupMetrics {
  final AtomicLong failedRounds = new AtomicLong();
  final AtomicLong missedKeys = new AtomicLong();

  private final BackupRounds rounds;
  private final long startedMs = System.currentTimeMillis();

  BackupMetrics(BackupRounds rounds) {
    this.rounds = rounds;
  }

  /** Serves {@code /metrics} there, until the result is closed. */
  Closeable serveAt(InetSocketAddress address) throws IOException {
    HttpServer server;
    try {
      server = HttpServer.create(address, 0, "/metrics", this::answer);
    } catch (IOException e) {
      throw new IOException("--metrics: cannot listen at " + address + ": " + e.getMessage(), e);
    }
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
    return () -> server.stop(0);
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] body = text().getBytes(StandardCharsets.UTF_8);
      exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4");
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  /** Without a backup, the ages count from the command's start. */
  private String text() {
    long nowMs = System.currentTimeMillis();
    var backup = rounds.standing().orElse(new BackupRounds.Standing(startedMs, startedMs));
    return """
        # HELP tallyhall_backup_age_seconds How much a restore would lose now.
        # TYPE tallyhall_backup_age_seconds gauge
        tallyhall_backup_age_seconds %s
        # HELP tallyhall_backup_proof_age_seconds Since the keys were compared with the cluster's.
        # TYPE tallyhall_backup_proof_age_seconds gauge
        tallyhall_backup_proof_age_seconds %s
        # HELP tallyhall_backup_failed_rounds_total Rounds that left no new backup.
        # TYPE tallyhall_backup_failed_rounds_total counter
        tallyhall_backup_failed_rounds_total %s
        # HELP tallyhall_backup_missed_keys_total Keys that rounds had missed, and a proof added.
        # TYPE tallyhall_backup_missed_keys_total counter
        tallyhall_backup_missed_keys_total %s
        """
        .formatted(
            (nowMs - backup.completeUntilMs()) / 1e3,
            (nowMs - backup.provedAtMs()) / 1e3,
            failedRounds.get(),
            missedKeys.get());
  }
}
