package io.tallyhall.cli.billing;

import static io.tallyhall.cli.billing.LogFile.given;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.FeedRow;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Labels;
import io.tallyhall.api.Op;
import io.tallyhall.api.Party;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import io.tallyhall.restore.WorkLine;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a caller's log of finished work whole, or says what is wrong with it and where.
 *
 * @param thousands the mark between thousands, or empty if it is not known
 * @param zone of the times that have no offset, if it is known
 * @param slacksMs is filled as for a {@link LogFile}
 * @param ignored gets the names of the caller's own fields
 */
public record WorkFile(
    String thousands, @Nullable ZoneId zone, Map<String, Long> slacksMs, Set<String> ignored) {
  private static final int MOST_NAMES = 50;

  public WorkFile(String thousands, @Nullable ZoneId zone, Map<String, Long> slacksMs) {
    this(thousands, zone, slacksMs, new TreeSet<>());
  }

  public WorkFile(String thousands, @Nullable ZoneId zone) {
    this(thousands, zone, new HashMap<>());
  }

  /** Throws {@link IllegalArgumentException} if anything in the file is wrong. */
  public List<WorkLine> read(Path file) {
    return LogFile.read(file, this::parse);
  }

  /** The first few, for a message. */
  public String namesOfIgnored() {
    return ignored.stream()
        .limit(MOST_NAMES)
        .map(LimitRow::quoted)
        .collect(Collectors.joining(", "));
  }

  List<WorkLine> parse(String name, String text) {
    LogFile log = new LogFile(new WorkColumns(ignored), zone, slacksMs);
    return log.parse(name, text, (place, fields) -> lineOf(log, place, fields));
  }

  private WorkLine lineOf(LogFile log, String place, Map<String, String> fields) {
    String time = LogFile.timeField(fields);
    Op op =
        switch (fields.getOrDefault("op", "").toLowerCase(Locale.ROOT)) {
          case "charge" -> Op.CHARGE;
          case "commit" -> Op.COMMIT;
          case "report" -> Op.REPORT;
          case "release" -> Op.RELEASE;
          case "refund" -> Op.REFUND;
          case "record", "" -> Op.RECORD;
          default ->
              throw LimitRow.bad(
                  "op",
                  given(fields, "op"),
                  "must be charge, commit, report, record, release or refund");
        };
    refuseWhatIsNoWork(op, fields);
    Amounts amounts = amounts(fields);
    return new WorkLine(
        place,
        given(fields, "workspace"),
        given(fields, "key"),
        amounts,
        log.timeMs(time, given(fields, time)),
        op,
        !fields.getOrDefault("op", "").isEmpty(),
        shortfall(fields, amounts),
        op != Op.RELEASE && isUnanswered(fields),
        partyOf(fields),
        labels(fields));
  }

  /** A caller's own words in these fields mean nothing here, but the cluster's do. */
  private static void refuseWhatIsNoWork(Op op, Map<String, String> fields) {
    String type = fields.getOrDefault(WorkColumns.TYPE, "");
    if (Stream.of(FeedRow.Type.values()).anyMatch(it -> it.name().equalsIgnoreCase(type))) {
      throw LimitRow.bad(
          WorkColumns.TYPE,
          type,
          "belongs to a row of the feed, which is no log of work: its refunds and late reports would be taken for repeats");
    }
    String word = fields.getOrDefault(WorkColumns.STATUS, "");
    for (Status status : Status.values()) {
      if (status.name().equalsIgnoreCase(word) && !mayAnswer(status, op, isUnanswered(fields))) {
        throw LimitRow.bad(
            WorkColumns.STATUS, word, "does not bill this line; remove the line, or give its op");
      }
    }
  }

  private static boolean mayAnswer(Status status, Op op, boolean isUnanswered) {
    return op == Op.RELEASE
        || switch (status) {
          case OK, ALLOWED, COMMITTED, FOUND -> true;
          case REPORTED -> op == Op.REPORT;
          case REFUNDED -> op == Op.REFUND;
          case BUSY, MOVING, UNKNOWN -> isUnanswered;
          default -> false;
        };
  }

  static Party partyOf(Map<String, String> fields) {
    String subject = fields.getOrDefault("subject", "");
    String member = fields.getOrDefault("member", "");
    return Party.of(subject.isEmpty() ? null : subject, member.isEmpty() ? null : member);
  }

  private static boolean isUnanswered(Map<String, String> fields) {
    String text = fields.getOrDefault(WorkColumns.ANSWERED, "");
    return WorkColumns.isAnswered(WorkColumns.ANSWERED, fields.keySet())
        && !text.isEmpty()
        && !LimitRow.flag(WorkColumns.ANSWERED, text);
  }

  private static Labels labels(Map<String, String> fields) {
    Map<String, String> labels =
        new HashMap<>(LogJson.labels(fields.getOrDefault(WorkColumns.LABELS, "")));
    fields.forEach(
        (name, text) -> {
          if (name.startsWith(WorkColumns.PER_LABEL)
              && !text.isEmpty()
              && labels.put(name.substring(WorkColumns.PER_LABEL.length()), text) != null) {
            throw new InvalidRequestException("two fields give " + LimitRow.quoted(name));
          }
        });
    return Labels.of(labels);
  }

  /** An answer leaves out the meters that fitted, so a line that has any shortfall has all. */
  private Amounts shortfall(Map<String, String> fields, Amounts amounts) {
    Map<String, String> written = new HashMap<>(fields);
    written
        .entrySet()
        .removeIf(
            it ->
                it.getValue().isEmpty() || !WorkColumns.isShortfall(it.getKey(), fields.keySet()));
    if (written.isEmpty() || amounts.isEmpty()) {
      return Amounts.NONE;
    }
    String whole = written.remove(WorkColumns.SHORTFALL);
    if (whole != null && whole.startsWith("{")) {
      written.putAll(LogJson.amounts(whole));
    } else if (whole != null && (amounts.size() == 1 || whole.equals("0"))) {
      written.put(WorkColumns.PER_METER + amounts.meter(0), whole);
    } else if (whole != null) {
      throw LimitRow.bad("shortfall", whole, "must name its meters, as {\"tokens\": 400}");
    }
    Map<String, Long> byMeter = amounts.toMap();
    byMeter.replaceAll((_, _) -> 0L);
    written.forEach(
        (name, text) -> {
          long amount = WrittenAmount.parse("shortfall", text, thousands);
          if (amount > 0) {
            byMeter.put(name.substring(name.indexOf('.') + 1), amount);
          }
        });
    return Amounts.of(byMeter);
  }

  private Amounts amounts(Map<String, String> written) {
    Map<String, String> fields = new HashMap<>(written);
    if (!fields.getOrDefault("amounts", "").isEmpty()) {
      fields.putAll(LogJson.amounts(given(written, "amounts")));
    }
    Map<String, Long> byMeter = new TreeMap<>();
    fields.forEach(
        (name, text) -> {
          String meter =
              name.equals("amount") && !text.isEmpty()
                  ? given(fields, "meter")
                  : WorkColumns.meterOf(name, fields.keySet());
          if (meter != null && !text.isEmpty() && !WorkColumns.isNote(name, text)) {
            Rules.checkName("the meter " + LimitRow.quoted(meter), meter);
            if (byMeter.put(meter, WrittenAmount.parse(meter, text, thousands)) != null) {
              throw new InvalidRequestException("two fields give the amount of " + meter);
            }
          }
        });
    return Amounts.of(byMeter);
  }
}
