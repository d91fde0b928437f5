package io.tallyhall.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhall.cli.billing.LimitRow;
import io.tallyhall.cli.billing.WrittenTime;
import java.io.IOException;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a date or time that has no offset in the zone where a workspace's periods begin. */
final class WorkspaceCalendar {
  private final String ownZone;
  private final List<JsonNode> limits;

  private WorkspaceCalendar(String ownZone, List<JsonNode> limits) {
    this.ownZone = ownZone;
    this.limits = limits;
  }

  static WorkspaceCalendar of(Api api, String workspace) throws IOException {
    String path = Api.workspacePath(workspace);
    JsonNode settings = Api.unless(() -> api.get(path + "?include_deleted=true"), "not_found");
    JsonNode listed = Api.unless(() -> api.get(path + "/limits"), "not_found");
    return new WorkspaceCalendar(
        settings == null ? "" : settings.path("time_zone").asText(""),
        listed == null ? List.of() : listed.path("limits").valueStream().toList());
  }

  /** As a PUT without a zone would choose: that of the limit that it changes, or else its own. */
  ZoneId zoneFor(LimitRow row) {
    return limits.stream()
        .filter(limit -> !row.replace() && limit.path("name").asText().equals(row.name()))
        .map(WorkspaceCalendar::zoneOf)
        .findAny()
        .orElseGet(() -> ZoneId.of(ownZone.isEmpty() ? "UTC" : ownZone));
  }

  /** In the given zone, the workspace's own, or else the one that its limits have. */
  OffsetDateTime read(String option, WrittenTime time, @Nullable String givenZone) {
    if (givenZone != null || !ownZone.isEmpty()) {
      return time.in(LimitRow.knownZone(givenZone == null ? ownZone : givenZone), option);
    }
    List<ZoneId> zones = withPeriods().stream().map(WorkspaceCalendar::zoneOf).distinct().toList();
    if (zones.size() > 1 && time.offset() == null) {
      throw new IllegalArgumentException(
          "%s: the workspace's limits have the zones %s, so give a time with its offset"
              .formatted(option, zones));
    }
    return time.in(zones.size() == 1 ? zones.getFirst() : ZoneId.of("UTC"), option);
  }

  /** A change at midnight would cut short a period that ends later in that day. */
  void requireDaysToStartPeriods(String option) {
    for (JsonNode limit : withPeriods()) {
      if (limit.hasNonNull("anchor") && lastsADayOrMore(limit)) {
        LocalTime start =
            OffsetDateTime.parse(limit.path("anchor").asText())
                .atZoneSameInstant(zoneOf(limit))
                .toLocalTime();
        if (!start.equals(LocalTime.MIDNIGHT)) {
          throw new IllegalArgumentException(
              "%s: the periods of %s begin at %s in %s, so give a time as well as the date"
                  .formatted(option, limit.path("name").asText(), start, zoneOf(limit)));
        }
      }
    }
  }

  private static boolean lastsADayOrMore(JsonNode limit) {
    long perDay =
        switch (LimitRow.parsePeriod(limit.path("period").asText())) {
          case SECOND -> 86_400;
          case MINUTE -> 1_440;
          case HOUR -> 24;
          default -> 1;
        };
    return limit.path("every").asLong(1) >= perDay;
  }

  private List<JsonNode> withPeriods() {
    return limits.stream()
        .filter(limit -> !LimitRow.parsePeriod(limit.path("period").asText()).isEndless())
        .filter(limit -> !limit.path("sliding").asBoolean())
        .toList();
  }

  private static ZoneId zoneOf(JsonNode limit) {
    return LimitRow.knownZone(limit.path("time_zone").asText("UTC"));
  }
}
