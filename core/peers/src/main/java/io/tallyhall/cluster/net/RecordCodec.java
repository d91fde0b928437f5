package io.tallyhall.cluster.net;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/** One type's {@link RecordJson}, which can remember values that are sent again and again. */
final class RecordCodec<T> {
  static final int MAX_REMEMBERED = 16;

  private final Class<T> type;
  private final boolean remembers;
  private final Map<T, byte[]> written = new HashMap<>();
  private final Map<ByteBuffer, T> read = new HashMap<>();

  RecordCodec(Class<T> type, boolean remembers) {
    this.type = type;
    this.remembers = remembers;
  }

  /** Nobody may change the result. */
  byte[] write(T value) {
    return remembers ? recall(written, value, RecordJson::write) : RecordJson.write(value);
  }

  T read(byte[] json) {
    return remembers
        ? recall(read, ByteBuffer.wrap(json), _ -> RecordJson.read(json, type))
        : RecordJson.read(json, type);
  }

  private static <K, V> V recall(Map<K, V> memory, K key, Function<K, V> compute) {
    if (memory.size() == MAX_REMEMBERED) {
      memory.clear();
    }
    return memory.computeIfAbsent(key, compute);
  }
}
