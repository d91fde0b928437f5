package io.tallyhall.cli.billing;

import static io.tallyhall.cli.billing.LogFile.given;

import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Request;
import io.tallyhall.ledger.backup.ChangeLine;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads a log of PUTs, DELETEs and grants whole, or says what is wrong with it and where.
 *
 * @param thousands the mark between thousands, or empty if it is not known
 * @param zone of the times that have no offset, if it is known
 */
public record ChangeFile(String thousands, @Nullable ZoneId zone) {
  /** Throws {@link IllegalArgumentException} if anything in the file is wrong. */
  public List<ChangeLine> read(Path file) {
    return LogFile.read(file, this::parse);
  }

  List<ChangeLine> parse(String name, String text) {
    LogFile log = new LogFile(new ChangeColumns(), zone);
    return log.parse(name, text, (place, fields) -> lineOf(log, place, fields));
  }

  private ChangeLine lineOf(LogFile log, String place, Map<String, String> fields) {
    String workspace = given(fields, "workspace");
    String name = given(fields, "name");
    Request.OnWorkspace request =
        switch (given(fields, "op").toLowerCase(Locale.ROOT)) {
          case "put" -> LimitRow.parse(place, fields, thousands).toPut();
          case "delete" -> new Request.DeleteLimit(workspace, name, null, 0);
          case "grant" ->
              new Request.Grant(
                  workspace,
                  name,
                  given(fields, "key"),
                  WrittenAmount.parse("amount", given(fields, "amount"), thousands));
          default -> throw LimitRow.bad("op", given(fields, "op"), "must be put, delete or grant");
        };
    long timeMs = log.timeMs("time", given(fields, "time"));
    if (timeMs <= 0) {
      throw new InvalidRequestException("time must be after 1970");
    }
    String start = fields.getOrDefault("period_start", "");
    String version = fields.getOrDefault("version", "");
    return new ChangeLine(
        place,
        request,
        timeMs,
        version.isEmpty() ? 0 : WrittenAmount.parse("version", version, thousands),
        start.isEmpty() ? null : log.timeMs("period_start", start));
  }
}
