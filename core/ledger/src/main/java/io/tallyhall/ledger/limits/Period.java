package io.tallyhall.ledger.limits;

import io.tallyhall.api.Answer;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/** From {@code startMs} up to, but not including, {@code endMs}. */
public record Period(long startMs, long endMs) {
  public static final Period ALL_TIME = new Period(Long.MIN_VALUE, Answer.NEVER);

  public boolean isEndless() {
    return endMs == Answer.NEVER;
  }

  public boolean contains(long timeMs) {
    return isEndless() || (startMs <= timeMs && timeMs < endMs);
  }

  /** Lifetimes count as one period, whenever each was first put. */
  public boolean hasBoundsOf(Period other) {
    return equals(other) || (isEndless() && other.isEndless());
  }

  public boolean overlaps(Period other) {
    return startMs < other.endMs && other.startMs < endMs;
  }

  public long middleMs() {
    return startMs / 2 + endMs / 2;
  }

  /** The part that lies in {@code other}, which must overlap this. */
  public Period within(Period other) {
    return new Period(Math.max(startMs, other.startMs), Math.min(endMs, other.endMs));
  }

  /** Both, and all that lies between them. */
  public Period spanning(Period other) {
    return new Period(Math.min(startMs, other.startMs), Math.max(endMs, other.endMs));
  }

  /** The part that sticks out at one end of {@code other}. */
  public Period outside(Period other) {
    return startMs < other.startMs
        ? new Period(startMs, other.startMs)
        : new Period(other.endMs, endMs);
  }

  /** The start or the end, whichever is nearer to the instant; the end if both are as near. */
  public long boundaryNear(long timeMs) {
    return timeMs - startMs < endMs - timeMs ? startMs : endMs;
  }

  public void write(ByteWriter out) {
    out.varint(startMs).varint(endMs);
  }

  public static Period read(ByteReader in) {
    return new Period(in.varint(), in.varint());
  }
}
