package io.tallyhall.ledger.limits;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitExtras;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A limit's definition. A deleted one stays, so that its usage and its keys' records keep meaning.
 *
 * @param id its index in the {@link LimitSet}, which never changes
 * @param meter its meter's index in the limit set
 * @param sizes null unless each subject or member has a counter
 * @param successors of those counters, for each period in which it was replaced
 * @param joins those in which it came back
 * @param isOfFormat7 whether it was first put under cluster format 7, which gives its alerts other
 *     ids
 */
public record Limit(
    int id,
    String name,
    int meter,
    LimitSpec spec,
    long createdAtMs,
    long size,
    long version,
    boolean live,
    Pauses pauses,
    @Nullable Sizes sizes,
    List<Successor> successors,
    List<Join> joins,
    boolean isOfFormat7,
    AlertPast alertPast) {
  private static final int LIVE = 1;
  private static final int HAS_PAUSES = 2;
  private static final int HAS_SUCCESSORS = 4;
  private static final int OF_FORMAT_7 = 8;
  private static final int HAS_JOINS = 16;
  private static final int HAS_ALERT_PAST = 32;
  private static final int PAUSES_ARE_WHOLE = 64;

  public Limit {
    name = Alike.shared(name);
    spec = Alike.shared(spec);
  }

  /** One that is live, and has never been deleted. */
  public static Limit first(
      int id, String name, int meter, LimitSpec spec, long createdAtMs, long size, long version) {
    Sizes sizes = spec.isPooled() ? null : Sizes.of(Lineage.begin(id, version), size);
    return new Limit(
        id,
        name,
        meter,
        spec,
        createdAtMs,
        size,
        version,
        true,
        Pauses.NONE,
        sizes,
        List.of(),
        List.of(),
        false,
        AlertPast.NONE);
  }

  /** The one period of a lifetime, sliding or concurrent limit; null for every other kind. */
  public @Nullable Period lifetime() {
    Long anchorMs = spec.anchorMs();
    return spec.isEndless()
        ? new Period(anchorMs == null ? createdAtMs : anchorMs, Answer.NEVER)
        : null;
  }

  /** Whether it is live, and may have been so at some instant of that period. */
  public boolean isLiveIn(Period period) {
    return live && wasLiveIn(period);
  }

  /** The same, even if it has been deleted since. */
  public boolean wasLiveIn(Period period) {
    return (live || pauses.isOngoing()) && mayBeLiveFrom(period.startMs()) < period.endMs();
  }

  /** The first instant from that one on at which it is not known to have been absent. */
  public long mayBeLiveFrom(long timeMs) {
    long fromMs = Math.max(timeMs, createdAtMs);
    for (Period pause : pauses.exactSpans(createdAtMs)) {
      if (pause.startMs() <= fromMs && fromMs < pause.endMs()) {
        fromMs = pause.endMs();
      }
    }
    return fromMs;
  }

  /** Whether work that was decided at that instant was counted here; false if that is unknown. */
  public boolean wasLiveAt(long timeMs) {
    return (live || pauses.isOngoing()) && createdAtMs <= timeMs && !pauses.contains(timeMs);
  }

  /** When it was first deleted or put again after that version of it; or the greatest long. */
  public long firstSwitchAfter(Limit older) {
    if (version <= older.version || pauses.equals(older.pauses)) {
      return Long.MAX_VALUE;
    }
    long knownMs = older.switchesMs().max().orElse(Long.MIN_VALUE);
    return switchesMs().filter(timeMs -> timeMs > knownMs).min().orElse(knownMs);
  }

  private LongStream switchesMs() {
    return pauses.spans().stream()
        .flatMapToLong(pause -> LongStream.of(pause.startMs(), pause.endMs()))
        .filter(timeMs -> timeMs != Answer.NEVER);
  }

  /** How far the instant is from its nearest known creation, deletion or return. */
  public long msFromASwitch(long timeMs) {
    long nearestMs = Math.abs(createdAtMs - timeMs);
    for (Period pause : pauses.spans()) {
      long endMs = pause.isEndless() ? pause.startMs() : pause.endMs();
      nearestMs = Math.min(nearestMs, Math.abs(pause.startMs() - timeMs));
      nearestMs = Math.min(nearestMs, Math.abs(endMs - timeMs));
    }
    return nearestMs;
  }

  /** The next version. */
  public Limit changed(long newSize, boolean nowLive) {
    return changed(newSize, nowLive, version + 1);
  }

  public Limit changed(long newSize, boolean nowLive, long newVersion) {
    Sizes next = sizes == null ? null : sizes.resized(newSize, 0);
    if (next != null && nowLive && !live) {
      next = next.ofLineage(Lineage.begin(id, newVersion));
    }
    return new Limit(
        id,
        name,
        meter,
        spec,
        createdAtMs,
        newSize,
        newVersion,
        nowLive,
        pauses,
        next,
        successors,
        joins,
        isOfFormat7,
        alertPast);
  }

  Limit with(LimitExtras extras) {
    return new Limit(
        id,
        name,
        meter,
        spec.with(extras),
        createdAtMs,
        size,
        version,
        live,
        pauses,
        sizes,
        successors,
        joins,
        isOfFormat7,
        alertPast);
  }

  Limit ofFormat7() {
    return new Limit(
        id,
        name,
        meter,
        spec,
        createdAtMs,
        size,
        version,
        live,
        pauses,
        sizes,
        successors,
        joins,
        true,
        alertPast);
  }

  Limit with(Sizes newSizes) {
    return new Limit(
        id,
        name,
        meter,
        spec,
        createdAtMs,
        size,
        version,
        live,
        pauses,
        newSizes,
        successors,
        joins,
        isOfFormat7,
        alertPast);
  }

  public Limit with(List<Successor> others) {
    return new Limit(
        id,
        name,
        meter,
        spec,
        createdAtMs,
        size,
        version,
        live,
        pauses,
        sizes,
        others,
        joins,
        isOfFormat7,
        alertPast);
  }

  public Limit with(AlertPast other) {
    return new Limit(
        id,
        name,
        meter,
        spec,
        createdAtMs,
        size,
        version,
        live,
        pauses,
        sizes,
        successors,
        joins,
        isOfFormat7,
        other);
  }

  Limit withJoins(List<Join> others) {
    return new Limit(
        id,
        name,
        meter,
        spec,
        createdAtMs,
        size,
        version,
        live,
        pauses,
        sizes,
        successors,
        others,
        isOfFormat7,
        alertPast);
  }

  /** Whether it was deleted at that instant for the other, which keeps its overrides. */
  boolean gaveWayTo(Limit other, ChangeRule rule, long nowMs) {
    return id != other.id
        && pauses.isOngoing()
        && pauses.spans().getLast().startMs() == nowMs
        && rule.keepsOverrides(spec, other.spec);
  }

  /** Notes that it was deleted, or put again, at that instant. Only format 3 can store this. */
  public Limit switchedAt(long nowMs) {
    return switchedAt(nowMs, Pauses.MOST_KEPT);
  }

  public Limit switchedAt(long nowMs, int mostPauses) {
    Pauses next =
        (live ? pauses.ended(createdAtMs, nowMs) : pauses.begun(nowMs)).within(mostPauses);
    return new Limit(
        id,
        name,
        meter,
        spec,
        createdAtMs,
        size,
        version,
        live,
        next,
        sizes,
        successors,
        joins,
        isOfFormat7,
        alertPast);
  }

  /** As its home has it after losing it: deleted, older than its namesakes, and linked to none. */
  public Limit lostAt(long nowMs) {
    Limit deleted = changed(size, false, 0);
    return (live ? deleted.switchedAt(Math.max(nowMs, lastSwitchMs())) : deleted)
        .with(List.of())
        .withJoins(List.of());
  }

  /** When it was first put, or last deleted or put again. */
  public long lastSwitchMs() {
    return switchesMs().reduce(createdAtMs, Math::max);
  }

  /** For one that is not live: whether it went only after that period of its own had ended. */
  public boolean outlived(Period period) {
    return !period.isEndless() && period.endMs() <= liveUntilMs();
  }

  public boolean tellsItsBalance() {
    return spec.extras().lowBalance() > 0;
  }

  /** {@link Answer#NEVER} unless the time of its deletion is known. */
  public long liveUntilMs() {
    return pauses.isOngoing() ? lastSwitchMs() : Answer.NEVER;
  }

  boolean differsInSoftnessFrom(Limit other) {
    return spec.soft() != other.spec.soft();
  }

  /** Whether it was deleted before that period of its own began, and so has nothing to hand on. */
  public boolean wentBefore(Period current) {
    return liveUntilMs() < current.startMs() && !spec.isEndless();
  }

  /** Of the whole workspace, which its home watches. */
  public boolean hasAlerts() {
    return spec.isPooled() && spec.extras().hasAlerts();
  }

  /** What a PUT would have to give to make it. */
  public boolean inheritsCreditOf(Limit other) {
    return name.equals(other.name) && meter == other.meter && spec.takesGrants();
  }

  public PlanLimit terms() {
    return new PlanLimit(name, spec, size);
  }

  public Answer.Limit view() {
    return new Answer.Limit(name, spec, size, version);
  }

  public void write(ByteWriter out) {
    out.varint(id).string(name).varint(meter);
    spec.write(out);
    out.varint(createdAtMs).varint(size).varint(version);
    out.u8(
        (live ? LIVE : 0)
            | (pauses.isEmpty() ? 0 : HAS_PAUSES)
            | (pauses.isWhole() ? PAUSES_ARE_WHOLE : 0)
            | (successors.isEmpty() ? 0 : HAS_SUCCESSORS)
            | (joins.isEmpty() ? 0 : HAS_JOINS)
            | (alertPast.equals(AlertPast.NONE) ? 0 : HAS_ALERT_PAST)
            | (isOfFormat7 ? OF_FORMAT_7 : 0));
    if (!pauses.isEmpty()) {
      pauses.write(out);
    }
    if (sizes != null) {
      sizes.write(out);
    }
    if (!successors.isEmpty()) {
      out.list(successors, Successor::write);
    }
    if (!joins.isEmpty()) {
      out.list(joins, Join::write);
    }
    if (!alertPast.equals(AlertPast.NONE)) {
      alertPast.write(out);
    }
  }

  public static Limit read(ByteReader in) {
    int id = in.upTo(LimitSet.MAX_LIMITS_EVER);
    String name = in.string();
    int meter = in.upTo(LimitSet.MAX_LIMITS_EVER);
    LimitSpec spec = LimitSpec.read(in);
    long createdAtMs = in.varint();
    long size = in.varint();
    long version = in.varint();
    int flags = in.u8();
    Pauses pauses =
        (flags & HAS_PAUSES) == 0 ? Pauses.NONE : Pauses.read(in, (flags & PAUSES_ARE_WHOLE) != 0);
    return new Limit(
        id,
        name,
        meter,
        spec,
        createdAtMs,
        size,
        version,
        (flags & LIVE) != 0,
        pauses,
        spec.isPooled() ? null : Sizes.read(in),
        (flags & HAS_SUCCESSORS) == 0 ? List.of() : in.list(Successor::read),
        (flags & HAS_JOINS) == 0 ? List.of() : in.list(Join::read),
        (flags & OF_FORMAT_7) != 0,
        (flags & HAS_ALERT_PAST) == 0 ? AlertPast.NONE : AlertPast.read(in));
  }
}
