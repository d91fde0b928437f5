package io.tallyhall.cli.billing;

import static io.tallyhall.cli.billing.LogFile.given;
import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.Answer;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.Request;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.restore.ChangeLine;
import io.tallyhall.restore.LoggedChange;
import io.tallyhall.restore.PlanLine;
import io.tallyhall.restore.TakeBackLine;
import io.tallyhall.restore.WorkspaceLine;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads a log of changes whole, or says what is wrong with it and where.
 *
 * @param thousands the mark between thousands, or empty if it is not known
 * @param zone of the times that have no offset, if it is known
 * @param slacksMs is filled as for a {@link LogFile}
 */
public record ChangeFile(String thousands, @Nullable ZoneId zone, Map<String, Long> slacksMs) {
  public ChangeFile(String thousands, @Nullable ZoneId zone) {
    this(thousands, zone, new HashMap<>());
  }

  /** Throws {@link IllegalArgumentException} if anything in the file is wrong. */
  public List<LoggedChange> read(Path file) {
    return LogFile.read(file, this::parse);
  }

  List<LoggedChange> parse(String name, String text) {
    LogFile log = new LogFile(new ChangeColumns(), zone, slacksMs);
    return log.parse(name, text, (place, fields) -> lineOf(log, place, fields));
  }

  private LoggedChange lineOf(LogFile log, String place, Map<String, String> fields) {
    String op = given(fields, "op").toLowerCase(Locale.ROOT);
    if (has(fields, "status") && !given(fields, "status").matches("ok|granted|taken_back")) {
      throw LimitRow.bad(
          "status",
          given(fields, "status"),
          "is that of a call which changed nothing; remove the line");
    }
    if (PlanFields.OPS.contains(op)) {
      return ofPlans(op, log, place, fields);
    } else if (op.equals("format")) {
      return LoggedChange.OfFormat.of(
          WrittenAmount.parse("version", given(fields, "version"), thousands),
          timeMs(log, fields, "time"));
    }
    String name = given(fields, "name");
    if (op.equals("revoke")) {
      return new LoggedChange.Revocation(name, timeMs(log, fields, "time"));
    }
    String workspace = given(fields, "workspace");
    if (op.equals("take_back")) {
      long timeMs = timeMs(log, fields, "time");
      return new TakeBackLine(
          place,
          new Request.TakeBack(workspace, name, given(fields, "key")),
          sentAtMs(log, fields, timeMs),
          timeMs);
    } else if (op.equals("period")) {
      var period =
          new Period(timeMs(log, fields, "period_start"), timeMs(log, fields, "period_end"));
      return new LoggedChange.KnownPeriod(workspace, name, period);
    }
    if (!WorkFile.partyOf(fields).isNone()) {
      long timeMs = timeMs(log, fields, "time");
      return new LoggedChange.OfOverride(
          place, override(op, fields), sentAtMs(log, fields, timeMs), timeMs);
    }
    Request.OnWorkspace request =
        switch (op) {
          case "put" -> put(LimitRow.parse(place, fields, thousands), fields);
          case "delete" -> delete(workspace, name, fields);
          case "grant" ->
              new Request.Grant(
                  workspace,
                  name,
                  given(fields, "key"),
                  WrittenAmount.parse("amount", given(fields, "amount"), thousands),
                  expiry(log, fields));
          default ->
              throw LimitRow.bad(
                  "op", given(fields, "op"), "must be put, delete or grant, or period or revoke");
        };
    long timeMs = timeMs(log, fields, "time");
    long sentAtMs = sentAtMs(log, fields, timeMs);
    return new ChangeLine(
        place,
        request,
        sentAtMs,
        timeMs,
        op.equals("grant") ? 0 : requireNonNullElse(whole(fields, "version"), 0L),
        has(fields, "period_start")
            ? log.timeMs("period_start", given(fields, "period_start"))
            : null);
  }

  private LoggedChange ofPlans(String op, LogFile log, String place, Map<String, String> fields) {
    long timeMs = timeMs(log, fields, "time");
    long sentAtMs = sentAtMs(log, fields, timeMs);
    long version = WrittenAmount.parse("version", given(fields, "version"), thousands);
    if (op.endsWith("_plan")) {
      PlanChange change = PlanFields.planChange(op, fields, whole(fields, "if_version"));
      return new PlanLine(
          place,
          has(fields, "key") ? change.withKey(headerKey(fields)) : change,
          sentAtMs,
          timeMs,
          version);
    }
    var change =
        new WorkspaceChange(
            given(fields, "workspace"),
            PlanFields.workspaceAction(op, fields, log),
            ChangeTerms.of(0).onlyAt(whole(fields, "if_version")));
    long planVersion =
        has(fields, "plan")
            ? WrittenAmount.parse("plan_version", given(fields, "plan_version"), thousands)
            : 0;
    return new WorkspaceLine(
        place,
        has(fields, "key") ? change.withKey(headerKey(fields)) : change,
        sentAtMs,
        timeMs,
        version,
        planVersion);
  }

  private static @Nullable Long expiry(LogFile log, Map<String, String> fields) {
    if (!has(fields, "expires_at")) {
      return null;
    }
    return given(fields, "expires_at").equals("never")
        ? Answer.NEVER
        : timeMs(log, fields, "expires_at");
  }

  private static long sentAtMs(LogFile log, Map<String, String> fields, long timeMs) {
    long sentAtMs = has(fields, "sent_at") ? timeMs(log, fields, "sent_at") : timeMs;
    if (sentAtMs > timeMs) {
      throw new InvalidRequestException("sent_at must not be after time");
    }
    return sentAtMs;
  }

  private SetOverride override(String op, Map<String, String> fields) {
    Long size =
        switch (op) {
          case "put" -> WrittenAmount.parse("limit", given(fields, "limit"), thousands);
          case "delete" -> null;
          default -> throw LimitRow.bad("op", op, "must be put or delete beside a subject");
        };
    var override =
        new SetOverride(
            given(fields, "workspace"), WorkFile.partyOf(fields), given(fields, "name"), size, 0);
    return has(fields, "key") ? override.withKey(headerKey(fields)) : override;
  }

  private Request.PutLimit put(LimitRow row, Map<String, String> fields) {
    var put = row.toPut(whole(fields, "if_version"));
    return has(fields, "key") ? put.withKey(headerKey(fields)) : put;
  }

  private Request.DeleteLimit delete(String workspace, String name, Map<String, String> fields) {
    var delete = new Request.DeleteLimit(workspace, name, whole(fields, "if_version"), 0);
    return has(fields, "key") ? delete.withKey(headerKey(fields)) : delete;
  }

  /** A node takes a header's quotes off, so with them this would be another key. */
  private static String headerKey(Map<String, String> fields) {
    String key = given(fields, "key");
    if (key.startsWith("\"")) {
      throw LimitRow.bad("key", key, "must be the Idempotency-Key without its quotes");
    }
    return key;
  }

  private @Nullable Long whole(Map<String, String> fields, String name) {
    return has(fields, name) ? WrittenAmount.parse(name, given(fields, name), thousands) : null;
  }

  private static long timeMs(LogFile log, Map<String, String> fields, String name) {
    long timeMs = log.timeMs(name, given(fields, name));
    if (timeMs <= 0) {
      throw new InvalidRequestException(name + " must be after 1970");
    }
    return timeMs;
  }

  private static boolean has(Map<String, String> fields, String name) {
    return !fields.getOrDefault(name, "").isEmpty();
  }
}
