package io.tallyhall.restore;

import io.tallyhall.ledger.limits.WorkspaceSettings;
import java.util.ArrayList;
import java.util.List;

/** Which settings a workspace had at each instant: the backup's, and then those of each change. */
final class SettingsHistory {
  /**
   * It was made after the calls before {@code fromMs}, and before those from {@code untilMs} on.
   *
   * @param atMs the likeliest instant
   */
  record Change(String place, WorkspaceSettings settings, long fromMs, long atMs, long untilMs) {}

  /** In order, the changes that turned {@code itemise} on or off. */
  private final List<Change> switches = new ArrayList<>();

  private WorkspaceSettings latest = WorkspaceSettings.NONE;

  WorkspaceSettings latest() {
    return latest;
  }

  List<Change> switches() {
    return switches;
  }

  void add(Change change) {
    if (change.settings.itemises() != latest.itemises()) {
      switches.add(change);
    }
    latest = change.settings;
  }

  boolean itemisedAt(long timeMs) {
    return switches.reversed().stream()
        .filter(change -> change.atMs <= timeMs)
        .map(Change::settings)
        .findFirst()
        .orElse(WorkspaceSettings.NONE)
        .itemises();
  }

  /** The changes of {@code itemise} that may have come on either side of a call in that time. */
  List<Change> racing(long fromMs, long throughMs) {
    return switches.stream().filter(it -> it.fromMs <= throughMs && fromMs < it.untilMs).toList();
  }
}
