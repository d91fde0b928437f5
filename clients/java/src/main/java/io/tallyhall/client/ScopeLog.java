package io.tallyhall.client;

import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request.Decide;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What the cluster has said of a scope, as the lines that {@code tallyhall restore} reads. */
final class ScopeLog {
  private static final int MAX_LINES = 1_000;
  private static final String UNANSWERED = ",\"answered\":false";

  private record Line(Decide call, Amounts amounts, long timeMs, String outcome) {
    boolean mayBeTakenBack() {
      return call.op() == Op.REPORT && (outcome.isEmpty() || outcome.equals(UNANSWERED));
    }
  }

  volatile long expiresAtMs;
  private final Decide reserve;
  private final List<Line> lines = new ArrayList<>();
  private long admittedAtMs;

  /** The final totals, if running reports were above them. */
  private @Nullable Amounts loweredTo;

  ScopeLog(Decide reserve) {
    this.reserve = reserve;
  }

  synchronized Instant decidedAt() {
    return Instant.ofEpochMilli(
        lines.isEmpty() ? admittedAtMs : lines.get(lines.size() - 1).timeMs);
  }

  synchronized void startedUnchecked() {
    admittedAtMs = System.currentTimeMillis();
  }

  synchronized Decide sent(Decide bill) {
    if (bill.op() == Op.RELEASE) {
      put(new Line(bill, reserve.amounts(), admittedAtMs, ""));
    } else {
      long timeMs = bill.op() == Op.RECORD ? System.currentTimeMillis() : admittedAtMs;
      put(new Line(bill, bill.amounts(), timeMs, UNANSWERED));
    }
    return bill;
  }

  synchronized void lowerTo(Amounts totals) {
    loweredTo = totals;
  }

  /** The hold is gone, and has billed none of its reports. */
  synchronized Decide sentInstead(Decide record) {
    lines.clear();
    sent(Decide.release(reserve.workspace(), reserve.key()));
    return sent(record);
  }

  /** Work whose call is undecided keeps its line, since it may have been billed. */
  synchronized Decision answered(Decide call, Decision decision) {
    Answer.HoldView hold = decision.hold();
    expiresAtMs = hold == null ? expiresAtMs : Math.max(expiresAtMs, hold.expiresAtMs());
    if (decision.answer() instanceof Answer.Allowed allowed) {
      admittedAtMs = allowed.decidedAtMs();
    } else if (decision.answer() instanceof Answer.Reported done) {
      put(new Line(call, done.amounts(), requireNonNullElse(done.decidedAtMs(), admittedAtMs), ""));
    } else if (decision.answer() instanceof Answer.Committed done) {
      long timeMs = requireNonNullElse(done.decidedAtMs(), admittedAtMs);
      put(new Line(call, done.billed(), timeMs, ",\"shortfall\":" + json(done.shortfall())));
    } else if (!decision.isUndecided() && !(call.isFinal() && decision.holdIsGone())) {
      lines.removeIf(line -> line.call.key().equals(call.key()) && line.outcome.equals(UNANSWERED));
    }
    return decision;
  }

  synchronized List<String> lines() {
    if (loweredTo == null || !lines.stream().allMatch(Line::mayBeTakenBack)) {
      return lines.stream().map(this::json).toList();
    }
    // A restore then releases the hold and records this, unless its backup has billed it.
    Decide release = Decide.release(reserve.workspace(), reserve.key());
    Decide commit = Decide.commit(reserve.workspace(), reserve.key(), loweredTo);
    return List.of(
        json(new Line(release, reserve.amounts(), admittedAtMs, "")),
        json(new Line(commit, loweredTo, admittedAtMs, UNANSWERED)));
  }

  /** A key has one line that is unanswered, and one for each time at which work was billed. */
  private void put(Line line) {
    boolean replaces = !line.outcome.equals(UNANSWERED);
    lines.removeIf(
        old ->
            old.call.key().equals(line.call.key())
                && (old.outcome.equals(UNANSWERED) || (replaces && old.timeMs == line.timeMs)));
    if (replaces && line.call.op() == Op.REPORT && lines.size() >= MAX_LINES) {
      lines.remove(lines.size() - 1);
    }
    if (lines.isEmpty() && line.call.op() == Op.REPORT && line.timeMs != admittedAtMs) {
      // A restore needs the time of a hold that expired before its first report.
      lines.add(new Line(line.call, line.amounts.map((meter, total) -> 0), admittedAtMs, ""));
    }
    lines.add(line);
  }

  private String json(Line line) {
    return "{\"workspace\":%s,\"key\":%s,\"op\":%s,\"amounts\":%s,\"decided_at\":\"%s\"%s}"
        .formatted(
            Json.write(line.call.workspace()),
            Json.write(line.call.key()),
            Json.write(line.call.op().name().toLowerCase(Locale.ROOT)),
            json(line.amounts),
            Instant.ofEpochMilli(line.timeMs),
            line.outcome
                + field("subject", reserve.party().subject())
                + field("member", reserve.party().member())
                + labels());
  }

  private static String field(String name, @Nullable String text) {
    return text == null ? "" : "," + Json.write(name) + ":" + Json.write(text);
  }

  private String labels() {
    return reserve.labels().isEmpty() ? "" : ",\"labels\":" + Json.write(reserve.labels().toMap());
  }

  private static String json(Amounts amounts) {
    return Json.write(amounts.toMap());
  }
}
