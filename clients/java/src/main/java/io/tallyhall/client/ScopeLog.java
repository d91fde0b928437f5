package io.tallyhall.client;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A scope's calls, as the lines that {@code tallyhall restore --work} reads. */
final class ScopeLog {
  private record Line(
      String key, Op op, Amounts amounts, long timeMs, @Nullable Amounts shortfall) {}

  private final Request.Decide reserve;
  private final Map<String, Line> lines = new LinkedHashMap<>();
  private long admittedAtMs;

  ScopeLog(Request.Decide reserve) {
    this.reserve = reserve;
  }

  synchronized void admitted(long timeMs) {
    admittedAtMs = timeMs;
  }

  synchronized Instant decidedAt() {
    return Instant.ofEpochMilli(
        lines.values().stream().map(Line::timeMs).reduce(admittedAtMs, (first, last) -> last));
  }

  synchronized void sent(Request.Decide call) {
    long timeMs = call.op() == Op.RECORD ? System.currentTimeMillis() : admittedAtMs;
    put(
        call.op() == Op.RELEASE
            ? release()
            : new Line(call.key(), call.op(), call.amounts(), timeMs, null));
  }

  /** Work whose call is undecided keeps its line, since it may have been billed. */
  synchronized void answered(String key, Decision decision) {
    Line line = requireNonNull(lines.get(key));
    if (decision.answer() instanceof Answer.Committed done) {
      long timeMs = requireNonNullElse(done.decidedAtMs(), line.timeMs);
      put(new Line(key, line.op, line.amounts, timeMs, done.shortfall()));
    } else if (HoldKeeper.findsHoldGone(decision)) {
      put(release());
    } else if (!HoldKeeper.isBilled(decision) && !HoldKeeper.isUndecided(decision)) {
      lines.remove(key);
    }
  }

  synchronized List<String> lines() {
    return lines.values().stream().map(this::json).toList();
  }

  private Line release() {
    return new Line(reserve.key(), Op.RELEASE, reserve.amounts(), admittedAtMs, null);
  }

  private void put(Line line) {
    lines.put(line.key, line);
  }

  private String json(Line line) {
    return "{\"workspace\":%s,\"key\":%s,\"op\":%s,\"amounts\":%s,\"decided_at\":\"%s\"%s}"
        .formatted(
            json(reserve.workspace()),
            json(line.key),
            json(line.op.name().toLowerCase(Locale.ROOT)),
            json(line.amounts),
            Instant.ofEpochMilli(line.timeMs),
            outcome(line));
  }

  private static String outcome(Line line) {
    if (line.shortfall != null) {
      return ",\"shortfall\":" + json(line.shortfall);
    }
    return line.op == Op.RELEASE ? "" : ",\"answered\":false";
  }

  private static String json(Amounts amounts) {
    return amounts.toMap().entrySet().stream()
        .map(each -> json(each.getKey()) + ":" + each.getValue())
        .collect(joining(",", "{", "}"));
  }

  /** The client has no JSON library, and no name has a control character. */
  private static String json(String text) {
    return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }
}
