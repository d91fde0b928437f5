package io.tallyhall.ledger.limits;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A limit's definition. A deleted one stays, so that its usage and its keys' records keep meaning.
 *
 * @param id its index in the {@link LimitSet}, which never changes
 * @param meter its meter's index in the limit set
 */
public record Limit(
    int id,
    String name,
    int meter,
    LimitSpec spec,
    long createdAtMs,
    long size,
    long version,
    boolean live) {
  /** The one period of a lifetime limit; null for every other kind. */
  public @Nullable Period lifetime() {
    Long anchorMs = spec.anchorMs();
    return spec.period() == PeriodKind.LIFETIME
        ? new Period(anchorMs == null ? createdAtMs : anchorMs, Answer.NEVER)
        : null;
  }

  /** Whether it is live, and was first put before that period ended. */
  public boolean isLiveIn(Period period) {
    return live && createdAtMs < period.endMs();
  }

  /** The next version. */
  public Limit changed(long newSize, boolean nowLive) {
    return new Limit(id, name, meter, spec, createdAtMs, newSize, version + 1, nowLive);
  }

  public Answer.Limit view() {
    return new Answer.Limit(name, spec, size, version);
  }

  public void write(ByteWriter out) {
    out.varint(id).string(name).varint(meter);
    spec.write(out);
    out.varint(createdAtMs).varint(size).varint(version).bool(live);
  }

  public static Limit read(ByteReader in) {
    return new Limit(
        in.upTo(LimitSet.MAX_LIMITS_EVER),
        in.string(),
        in.upTo(LimitSet.MAX_LIMITS_EVER),
        LimitSpec.read(in),
        in.varint(),
        in.varint(),
        in.varint(),
        in.bool());
  }
}
