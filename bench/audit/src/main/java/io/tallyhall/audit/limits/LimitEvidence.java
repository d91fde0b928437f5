package io.tallyhall.audit.limits;

import io.tallyhall.audit.history.AuditSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** All that was learned about one limit. */
public final class LimitEvidence {
  public String name = "";
  public boolean sliding;
  public boolean soft;
  public final List<SentChange> changes = new ArrayList<>();
  public final List<SentChange> grants = new ArrayList<>();

  /** By the period's start. */
  public final Map<Long, PeriodEvidence> periods = new TreeMap<>();

  /** The most that keys of unknown outcome can have added to any period. */
  public long inDoubt;

  void add(LimitEvidence other) {
    changes.addAll(other.changes);
    grants.addAll(other.grants);
    doubt(other.inDoubt);
    other.periods.forEach((startMs, theirs) -> period(startMs).add(theirs));
  }

  PeriodEvidence period(long startMs) {
    return periods.computeIfAbsent(startMs, _ -> new PeriodEvidence());
  }

  void doubt(long amount) {
    inDoubt = Math.min(inDoubt + amount, AuditSettings.NEVER);
  }
}
