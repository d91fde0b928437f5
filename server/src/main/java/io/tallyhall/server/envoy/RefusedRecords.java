package io.tallyhall.server.envoy;

import io.envoyproxy.envoy.extensions.common.ratelimit.v3.RateLimitDescriptor;
import io.envoyproxy.envoy.service.ratelimit.v3.RateLimitRequest;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.server.metrics.Metrics;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses calls that report finished work, since Envoy never resends one. It does not wait for
 * their answers either, so only the log and a metric can tell its operator.
 */
final class RefusedRecords {
  private static final Logger log = LoggerFactory.getLogger(RefusedRecords.class);
  private static final String RULE =
      "op=record bills nothing, since a gateway takes no finished work;"
          + " bill it from the proxy's access log with `tallyhall bill-log`";

  private long refused;
  private long nextWarningNanos = System.nanoTime();

  RefusedRecords(Metrics metrics) {
    metrics.counter(
        "tallyhall_gateway_refused_records_total",
        "Calls in which Envoy reported finished work, none of which was billed",
        this::refused);
  }

  /** Throws {@link InvalidRequestException} for a record. */
  void refuseIfOne(RateLimitRequest request) {
    for (RateLimitDescriptor descriptor : request.getDescriptorsList()) {
      for (RateLimitDescriptor.Entry entry : descriptor.getEntriesList()) {
        if (entry.getKey().equals("op") && entry.getValue().equals("record")) {
          count();
          throw new InvalidRequestException(RULE);
        }
      }
    }
  }

  private synchronized long refused() {
    return refused;
  }

  private synchronized void count() {
    refused++;
    if (System.nanoTime() - nextWarningNanos >= 0) {
      nextWarningNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
      log.error("Refused a record from Envoy, which makes {} so far: {}", refused, RULE);
    }
  }
}
