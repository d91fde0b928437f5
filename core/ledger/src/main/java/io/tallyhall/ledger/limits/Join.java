package io.tallyhall.ledger.limits;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * A limit for each subject came back, and its counters met others that had counted apart. A row
 * that nobody has visited since must repay each alone up to here, and both together from here on.
 *
 * @param version the one with which that limit was put
 * @param lineageBegunIn as in a {@link Peak}
 */
public record Join(long version, long lineageBegunIn, CounterKey into, List<Side> sides) {
  /**
   * Counters that went on from each other.
   *
   * @param peaks every size that they have had, with its softness as against the returning limit's
   */
  public record Side(List<CounterKey> counters, List<Peak> peaks) {
    private static Side of(LimitSet before, CounterKey member, Limit put) {
      List<CounterKey> keys = before.successors().endingIn(before.successors().last(member));
      List<Peak> peaks = new ArrayList<>();
      for (CounterKey key : keys) {
        Limit limit = before.limit(key.limit());
        Sizes sizes = requireNonNull(limit.sizes());
        boolean differs = put.differsInSoftnessFrom(limit);
        sizes.peaks().stream()
            .filter(it -> it.periodEndMs() == key.periodEndMs())
            .forEach(it -> peaks.add(it.asSeenIn(it.periodEndMs(), differs)));
        long cutIn = limit.live() ? put.version() : limit.version();
        long begunIn = sizes.lineage().firstVersion();
        peaks.add(new Peak(sizes.size(), key.periodEndMs(), cutIn, begunIn, 0, differs));
      }
      return new Side(keys, peaks);
    }

    private void write(ByteWriter out) {
      out.list(counters, Join::writeKey).list(peaks, Peak::write);
    }

    private static Side read(ByteReader in) {
      return new Side(in.list(Join::readKey), in.list(Peak::read));
    }
  }

  /**
   * @param before the limit set that lacks that put
   * @param old the counters that it goes on from
   */
  static Join of(LimitSet before, Limit put, CounterKey own, CounterKey old) {
    return new Join(
        put.version(),
        requireNonNull(put.sizes()).lineage().firstVersion(),
        own,
        List.of(Side.of(before, own, put), Side.of(before, old, put)));
  }

  /** How many counters and sizes it has. */
  public int length() {
    return sides.stream().mapToInt(side -> side.counters.size() + side.peaks.size()).sum();
  }

  void write(ByteWriter out) {
    writeKey(into, out.varint(version).varint(lineageBegunIn));
    out.list(sides, Side::write);
  }

  static Join read(ByteReader in) {
    return new Join(in.varint(), in.varint(), readKey(in), in.list(Side::read));
  }

  private static void writeKey(CounterKey key, ByteWriter out) {
    out.varint(key.limit()).varint(key.periodEndMs());
  }

  private static CounterKey readKey(ByteReader in) {
    return new CounterKey(in.upTo(LimitSet.MAX_LIMITS_EVER), in.varint());
  }
}
