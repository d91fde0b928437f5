package io.tallyhall.range.reference;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.time.LocalTime;
import java.time.temporal.ChronoField;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads steps as they are printed, so that a shrunk story can become a test. */
public final class Stories {
  private final String line;

  private Stories(String line) {
    this.line = line;
  }

  /** Steps end with a line or a semicolon. An answer after a colon is ignored. */
  public static List<Step> read(String story) {
    return Stream.of(story.strip().split("\\s*[;\\n]\\s*"))
        .map(line -> new Stories(line.replaceAll(": .*", "")).step())
        .toList();
  }

  private Step step() {
    String verb = required("(\\w+)");
    String key = requireNonNullElse(find(" (\\w+)"), "");
    long amount = number("^\\w+ \\w+ (\\d+)");
    String subject = find(" by (\\w+)");
    String name = requireNonNullElse(find(" on (\\w+)"), "tokens");
    return switch (verb) {
      case "charge", "record" -> new Step.Spend(key, subject, amount, verb.equals("record"));
      case "reserve" -> new Step.Reserve(key, subject, amount, requireNonNull(instant("until")));
      case "report" -> new Step.Report(key, amount, number("hold (\\d+)"), line.endsWith("final"));
      case "commit" -> new Step.Commit(key, amount);
      case "release" -> new Step.Release(key);
      case "refund" -> new Step.Refund(key, amount);
      case "grant" -> new Step.Grant(name, key, amount, instant("expires"));
      case "take" -> new Step.TakeBack(name, required("back (\\w+)"));
      case "put", "replace" ->
          new Step.Put(new Stories(required(" (.*)")).terms(), verb.equals("replace"));
      case "delete" -> line.endsWith("the workspace") ? new Step.Leave() : new Step.Delete(key);
      case "override" ->
          new Step.Resize(
              key, required(" for (\\w+)"), line.endsWith("null") ? null : number("with (\\d+)"));
      case "change" -> change();
      case "wait" ->
          new Step.Wait(
              requireNonNull(instant("until")),
              Step.Health.valueOf(requireNonNullElse(find(", (\\w+)"), "UP")));
      default -> Step.Aside.valueOf(line);
    };
  }

  /** An anchor lies at midnight, or in the day before. */
  private Step change() {
    String plan = find("\\[(.*)]");
    Long anchorMs = instant("anchor");
    return new Step.Change(
        plan == null
            ? null
            : Stream.of(plan.split(", ")).map(it -> new Stories(it).terms()).toList(),
        anchorMs == null ? null : Math.ceilMod(anchorMs.longValue(), 24 * Step.HOUR_MS),
        instant("from"));
  }

  private Terms terms() {
    return new Terms(
        required("(\\w+)"),
        number(" (\\d+)"),
        (int) number("/(\\d+)h"),
        line.contains(" soft"),
        number("rollover (\\d+)"),
        line.contains(" each"),
        new Alerting(
            Pattern.compile(" at (\\d+)")
                .matcher(line)
                .results()
                .map(it -> Integer.valueOf(it.group(1)))
                .toList(),
            number("below (\\d+)")));
  }

  private @Nullable Long instant(String after) {
    String text = find(after + " ([\\w:]+)");
    if (text == null) {
      return null;
    }
    return text.equals("never")
        ? Step.NEVER
        : LocalTime.parse(text).getLong(ChronoField.MILLI_OF_DAY);
  }

  private long number(String pattern) {
    return Long.parseLong(requireNonNullElse(find(pattern), "0"));
  }

  private String required(String pattern) {
    return requireNonNull(find(pattern), () -> line + " lacks " + pattern);
  }

  private @Nullable String find(String pattern) {
    Matcher matcher = Pattern.compile(pattern).matcher(line);
    return matcher.find() ? matcher.group(1) : null;
  }
}
