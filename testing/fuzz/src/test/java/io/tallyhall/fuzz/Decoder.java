package io.tallyhall.fuzz;

import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.bytes.MalformedException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Something that reads bytes. Whatever they are, it must refuse them cleanly or give a value, and a
 * value must survive being written and read again.
 *
 * @param write null if there is no encoder to pair it with
 */
public record Decoder(
    String name, Function<byte[], Object> read, @Nullable Function<Object, byte[]> write) {
  public Decoder(String name, Function<byte[], Object> read) {
    this(name, read, null);
  }

  /** The bytes as their value encodes, or nothing if they are refused. */
  Optional<byte[]> check(byte[] bytes) {
    try {
      Object value;
      try {
        value = read.apply(bytes);
      } catch (MalformedException | InvalidRequestException refusal) {
        return Optional.empty();
      }
      return Optional.of(write == null ? bytes : roundTrip(value));
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError(
          name + " fails with " + e + " on " + HexFormat.of().formatHex(bytes), e);
    }
  }

  private byte[] roundTrip(Object value) {
    byte[] written = write.apply(value);
    if (!Arrays.equals(written, write.apply(read.apply(written)))) {
      throw new AssertionError("a value that changes when written and read");
    }
    return written;
  }

  @Override
  public String toString() {
    return name;
  }
}
