package io.tallyhall.bench.report;

import com.fasterxml.jackson.databind.deser.std.StdDelegatingDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.StdDelegatingSerializer;
import com.fasterxml.jackson.databind.util.StdConverter;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;

/** Writes a part's sums by tick as varints of their differences, which are most of its bytes. */
final class PackedNumbers {
  private PackedNumbers() {}

  static SimpleModule module() {
    return new SimpleModule()
        .addSerializer(Long2LongOpenHashMap.class, new StdDelegatingSerializer(new Packer()))
        .addDeserializer(
            Long2LongOpenHashMap.class, new StdDelegatingDeserializer<>(new Unpacker()));
  }

  private static final class Packer extends StdConverter<Long2LongOpenHashMap, byte[]> {
    @Override
    public byte[] convert(Long2LongOpenHashMap sums) {
      long[] ticks = sums.keySet().toLongArray();
      Arrays.sort(ticks);
      ByteWriter out = new ByteWriter();
      long last = 0;
      for (long tick : ticks) {
        out.varint(tick - last).varint(sums.get(tick));
        last = tick;
      }
      return out.toArray();
    }
  }

  private static final class Unpacker extends StdConverter<byte[], Long2LongOpenHashMap> {
    @Override
    public Long2LongOpenHashMap convert(byte[] bytes) {
      Long2LongOpenHashMap sums = new Long2LongOpenHashMap();
      ByteReader in = new ByteReader(bytes, 0, bytes.length);
      for (long tick = 0; in.remaining() > 0; ) {
        tick += in.varint();
        sums.put(tick, in.varint());
      }
      return sums;
    }
  }
}
