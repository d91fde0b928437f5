package io.tallyhall.ledger.budget;

import io.tallyhall.api.Rules;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.Map;
import java.util.TreeMap;

/**
 * The part of a budget's state that only home has. Home's own free budget is the unallotted pool.
 *
 * @param size the limit's size as last set during this period
 * @param cap this period's limit: all the budget there is, wherever it lies
 * @param owed what a cut still wants back from the holders
 * @param cutVersion the limit set version that made that cut
 * @param grants amounts by key; never changed in place
 */
public record Pool(long size, long cap, long owed, long cutVersion, Map<String, Long> grants) {
  public static final int MAX_GRANTS = 10_000;

  /** What a holder other than home has. */
  static final Pool NONE = of(0);

  public static Pool of(long size) {
    return new Pool(size, size, 0, 0, Map.of());
  }

  /** The cap if the holders return all that a cut wants. */
  public long capOncePaid() {
    return cap - owed;
  }

  /** The cap that a limit of this size would have, with this period's grants. */
  public long capFor(long newSize) {
    return grants.values().stream()
        .reduce(newSize, (sum, grant) -> Math.min(sum + grant, Rules.MAX_AMOUNT));
  }

  public void write(ByteWriter out) {
    out.varint(size).varint(cap).varint(owed).varint(cutVersion);
    out.list(grants.entrySet(), (grant, to) -> to.string(grant.getKey()).varint(grant.getValue()));
  }

  public static Pool read(ByteReader in) {
    return new Pool(in.varint(), in.varint(), in.varint(), in.varint(), readGrants(in));
  }

  private static Map<String, Long> readGrants(ByteReader in) {
    Map<String, Long> grants = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      grants.put(in.string(), in.varint());
    }
    return grants;
  }
}
