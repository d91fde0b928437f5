package io.tallyhall.bench.stats;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.HdrHistogram.IntCountsHistogram;

/** Waits to within 1%, rounded up, and a count of those that never ended. */
public final class Waits {
  /** What an undecided request counts as. */
  public static final double UNDECIDED_MS = 1e9;

  private static final int DIGITS = 2;

  record Encoded(byte[] micros, long undecided) {}

  private final IntCountsHistogram micros;
  private long undecided;

  public Waits() {
    this(DIGITS);
  }

  private Waits(int digits) {
    micros = new IntCountsHistogram(digits);
  }

  /** To within 7%, which takes an eighth of the room. */
  static Waits coarse() {
    return new Waits(1);
  }

  public void record(long nanos) {
    micros.recordValue(Math.max(0, nanos) / 1_000);
  }

  public void recordUndecided() {
    undecided++;
  }

  public void add(Waits other) {
    micros.add(other.micros);
    undecided += other.undecided;
  }

  public long decided() {
    return micros.getTotalCount();
  }

  public long undecided() {
    return undecided;
  }

  /** The wait that this percentage of requests did not exceed; 0 if there were none. */
  public double percentileMs(double percent) {
    double rank = Math.ceil((decided() + undecided) * percent / 100 - 1e-6);
    if (rank > decided()) {
      return UNDECIDED_MS;
    }
    return decided() == 0 ? 0 : micros.getValueAtPercentile(100 * (rank - 0.5) / decided()) / 1e3;
  }

  @JsonValue
  Encoded encode() {
    ByteBuffer bytes = ByteBuffer.allocate(micros.getNeededByteBufferCapacity() + 64);
    int length = micros.encodeIntoCompressedByteBuffer(bytes);
    return new Encoded(Arrays.copyOf(bytes.array(), length), undecided);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Waits decode(Encoded encoded) throws DataFormatException {
    Waits waits = new Waits();
    waits.micros.add(
        IntCountsHistogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded.micros()), 0));
    waits.undecided = encoded.undecided();
    return waits;
  }
}
