package io.tallyhall.bench.workload;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** How a group's callers behave. */
public record Client(
    @Nullable Integer callers,
    @Nullable Protocol protocol,
    @Nullable Integer inFlight,
    @JsonProperty(required = true) double timeoutMs,
    @JsonProperty(required = true) double deadlineMs,
    @JsonProperty(required = true) Retry retry,
    @Nullable Hedge hedge,
    double lostReplies,
    @Nullable List<Resend> resends) {
  private static final int DEFAULT_CALLERS = 64;

  /** How the callers reach the cluster. */
  public enum Protocol {
    JAVA,
    UNPACED,
    HTTP,
    HTTP_BATCH,
    GATE,
    GRPC;

    /** A node that is called over HTTP may itself resend a request. */
    public boolean isHttp() {
      return this != JAVA && this != UNPACED;
    }

    public boolean hearsRetryAfter() {
      return this == JAVA || this == HTTP_BATCH;
    }
  }

  public Client {
    Checks.within("in_flight", inFlight == null ? 1 : inFlight, 1, 1_000_000);
    Checks.within("callers", callers == null ? 1 : callers, 1, 100_000);
    Checks.within("timeout_ms", timeoutMs, 0.001, Checks.MAX_MILLIS);
    Checks.within("deadline_ms", deadlineMs, 0.001, Checks.MAX_MILLIS);
    Checks.within("lost_replies", lostReplies, 0, 1);
  }

  public int callerCount() {
    return callers == null ? DEFAULT_CALLERS : callers;
  }

  public Protocol protocolUsed() {
    return protocol == null ? Protocol.JAVA : protocol;
  }

  public List<Resend> resendList() {
    return resends == null ? List.of() : resends;
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
  @JsonSubTypes({
    @JsonSubTypes.Type(value = Backoff.class, name = "backoff"),
    @JsonSubTypes.Type(value = Fixed.class, name = "fixed")
  })
  public sealed interface Retry {
    /** When to try again, in milliseconds from time zero. */
    double nextAtMs(double nowMs, int earlierRetries, long hintMs, RandomGenerator random);
  }

  public record Backoff(
      @JsonProperty(required = true) double baseMs, @JsonProperty(required = true) double maxMs)
      implements Retry {
    public Backoff {
      Checks.within("base_ms", baseMs, 0, Checks.MAX_MILLIS);
      Checks.within("max_ms", maxMs, baseMs, Checks.MAX_MILLIS);
    }

    @Override
    public double nextAtMs(double nowMs, int earlierRetries, long hintMs, RandomGenerator random) {
      double ceiling = Math.min(maxMs, Math.scalb(baseMs, earlierRetries));
      return nowMs + Math.max((double) hintMs, random.nextDouble() * ceiling);
    }
  }

  public record Fixed(@JsonProperty(required = true) double intervalMs, boolean aligned)
      implements Retry {
    public Fixed {
      Checks.within("interval_ms", intervalMs, aligned ? 0.001 : 0, Checks.MAX_MILLIS);
    }

    @Override
    public double nextAtMs(double nowMs, int earlierRetries, long hintMs, RandomGenerator random) {
      return aligned ? (Math.floor(nowMs / intervalMs) + 1) * intervalMs : nowMs + intervalMs;
    }
  }

  public record Hedge(
      @JsonProperty(required = true) double share, @JsonProperty(required = true) double afterMs) {
    public Hedge {
      Checks.within("share", share, 0, 1);
      Checks.within("after_ms", afterMs, 0, Checks.MAX_MILLIS);
    }
  }

  public enum ResendKind {
    BLIND,
    CHANGED,
    FINISH_ONLY,
    ORPHAN
  }

  public record Resend(
      @JsonProperty(required = true) ResendKind kind,
      @JsonProperty(required = true) double share,
      @JsonProperty(required = true) Distribution delayMs) {
    public Resend {
      Checks.within("share", share, 0, 1);
    }
  }
}
