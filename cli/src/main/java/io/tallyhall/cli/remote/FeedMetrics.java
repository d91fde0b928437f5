package io.tallyhall.cli.remote;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.exporter.httpserver.HTTPServer;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tallyhall.server.net.Address;
import java.io.Closeable;
import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;

/** How far {@code tallyhall feed} has come, for Prometheus. */
final class FeedMetrics {
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final Counter rows =
      Counter.builder()
          .name("tallyhall_feed_rows_total")
          .help("Rows that this process has stored, or found stored already")
          .register(registry);

  /** Until the first commit it counts from the start, so that a follower that hangs there shows. */
  private final AtomicLong completeThroughMs = new AtomicLong(System.currentTimeMillis());

  FeedMetrics() {
    GaugeWithCallback.builder()
        .name("tallyhall_feed_lag_seconds")
        .help("Time since the instant before which every row is stored")
        .callback(
            lag ->
                lag.call(Math.max(0, System.currentTimeMillis() - completeThroughMs.get()) / 1e3))
        .register(registry);
  }

  /** From any thread. */
  void noteStored(long count, Instant completeThrough) {
    rows.inc(count);
    completeThroughMs.set(completeThrough.toEpochMilli());
  }

  long rows() {
    return rows.getLongValue();
  }

  Closeable serveAt(Address address) throws IOException {
    try {
      return HTTPServer.builder()
          .inetAddress(address.resolve().getAddress())
          .port(address.port())
          .registry(registry)
          .buildAndStart();
    } catch (IOException e) {
      throw new IOException("--metrics: cannot listen on " + address + ": " + e.getMessage(), e);
    }
  }
}
