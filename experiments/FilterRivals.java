package io.tallyhall.storage.records;

import io.tallyhall.platform.Memory;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.fastfilter.Filter;
import org.fastfilter.xor.Xor16;
import org.fastfilter.xor.XorFuse8;

/**
 * Compares filters for one closed file. Compile it against the build's jars and
 * io.github.fastfilter:fastfilter:1.0.2. See journal/closed-files.md.
 */
final class FilterRivals {
  private record Built(long bits, LongPredicate passes) {}

  public static void main(String[] arguments) {
    for (int round = 0; round < 3; round++) {
      measure("Bloom", keys -> own(BloomFilter.forRecords(Memory.PLAIN, keys.length), keys));
      measure("ribbon", keys -> own(new RibbonBuilder(Memory.PLAIN), keys));
      measure("fuse 8", keys -> theirs(XorFuse8.construct(keys)));
      measure("xor 16", keys -> theirs(Xor16.construct(keys)));
    }
  }

  private static Built own(KeyFilter.Builder builder, long[] keys) {
    builder.addAll(keys, keys.length);
    KeyFilter filter = builder.build();
    return new Built(8 * filter.bytes(), filter::mayHold);
  }

  private static Built theirs(Filter filter) {
    return new Built(filter.getBitCount(), filter::mayContain);
  }

  private static void measure(String name, Function<long[], Built> build) {
    SplittableRandom random = new SplittableRandom(1);
    long[] keys = random.longs(4_000_000).toArray();
    long began = System.nanoTime();
    Built built = build.apply(keys);
    long nanos = System.nanoTime() - began;
    System.out.printf(
        "%s: %.2f bits a key, passes %.4f%%, built in %d ns a key%n",
        name,
        (double) built.bits() / keys.length,
        random.longs(10_000_000).filter(built.passes()).count() / 1e5,
        nanos / keys.length);
  }
}
