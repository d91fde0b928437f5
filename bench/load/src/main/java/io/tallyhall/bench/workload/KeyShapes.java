package io.tallyhall.bench.workload;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.tallyhall.api.Rules;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What a group's keys look like. A key follows from its number, so none needs to be stored. */
public record KeyShapes(
    @JsonProperty(required = true) Shape shape, @Nullable String prefix, @Nullable Integer padTo) {
  public enum Shape {
    UUID4(36),
    UUID7(36),
    HEX(64),
    SEQUENTIAL(12);

    private final int length;

    Shape(int length) {
      this.length = length;
    }
  }

  public KeyShapes {
    Checks.within("pad_to", padTo == null ? 1 : padTo, 1, Rules.MAX_TEXT_BYTES);
    Rules.checkText("each key", head(shape, prefix, padTo) + "0".repeat(shape.length));
  }

  /** What precedes the part that differs between keys. */
  public String head() {
    return head(shape, prefix, padTo);
  }

  /** The part that differs; {@code epochMs} shows only in a version 7 UUID. */
  public String tail(long seed, long number, long epochMs) {
    if (shape == Shape.SEQUENTIAL) {
      return Long.toString(1_000_000_000_000L + number).substring(1);
    }
    SplittableRandom bits = new SplittableRandom(new SplittableRandom(seed).nextLong() ^ number);
    if (shape == Shape.HEX) {
      byte[] bytes = new byte[Shape.HEX.length / 2];
      bits.nextBytes(bytes);
      return HexFormat.of().formatHex(bytes);
    }
    long high =
        shape == Shape.UUID4
            ? (bits.nextLong() & ~0xf000L) | 0x4000
            : (epochMs << 16) | 0x7000 | (bits.nextLong() & 0xfff);
    return new UUID(high, (bits.nextLong() >>> 2) | Long.MIN_VALUE).toString();
  }

  private static String head(Shape shape, @Nullable String prefix, @Nullable Integer padTo) {
    String text = prefix == null ? "" : prefix;
    return text
        + "x".repeat(Math.max(0, (padTo == null ? 0 : padTo) - text.length() - shape.length));
  }
}
