package io.tallyhall.ledger.budget;

import io.tallyhall.api.Rules;
import io.tallyhall.api.Window;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.Map;
import java.util.TreeMap;

/**
 * The part of a budget's state that only home has. Home's own free budget is the unallotted pool.
 *
 * @param size the limit's size as last set during this period
 * @param cap this period's limit: all the budget there is, wherever it lies
 * @param owed what a cut still wants back
 * @param cutVersion the limit set version that made that cut, until the holders have returned all
 *     that they had free
 * @param falls whether the cut also takes what holds give back later. One that was made before
 *     cluster format 6 stops instead.
 * @param grants amounts by key; never changed in place
 * @param window empty unless the limit is sliding
 */
public record Pool(
    long size,
    long cap,
    long owed,
    long cutVersion,
    boolean falls,
    Map<String, Long> grants,
    Adjustments adjustments,
    Window window) {
  public static final int MAX_GRANTS = 10_000;

  /** What a holder other than home has. */
  static final Pool NONE = of(0);

  /** Set in a stored {@code cutVersion}, so that every other pool keeps its bytes. */
  private static final long FALLS = 1L << 62;

  /** Likewise, if adjustments follow. */
  private static final long ADJUSTED = 1L << 61;

  private static final long WINDOW_FOLLOWS = 1L << 59;

  public Pool {
    falls &= owed > 0;
    grants = grants.isEmpty() ? Map.of() : grants;
  }

  public Pool(
      long size, long cap, long owed, long cutVersion, boolean falls, Map<String, Long> grants) {
    this(size, cap, owed, cutVersion, falls, grants, Adjustments.NONE, Window.EMPTY);
  }

  public Pool(
      long size,
      long cap,
      long owed,
      long cutVersion,
      boolean falls,
      Map<String, Long> grants,
      Adjustments adjustments) {
    this(size, cap, owed, cutVersion, falls, grants, adjustments, Window.EMPTY);
  }

  public static Pool of(long size) {
    return new Pool(size, size, 0, 0, false, Map.of());
  }

  /** The cap once a cut has all that it wants. */
  public long capOncePaid() {
    return cap - owed;
  }

  /** Nothing new is admitted beyond this, whatever holds give back. */
  public long capForNewWork() {
    return falls ? capOncePaid() : cap;
  }

  /** The same, but not while a holder that has not heard of the cut may admit more. */
  public long capThatBindsAll() {
    return isBeingCut() ? cap : capForNewWork();
  }

  /** Whether holders may still have free budget that a cut wants. */
  public boolean isBeingCut() {
    return owed > 0 && cutVersion != 0;
  }

  /** The cap that a limit of this size would have, with this period's grants. */
  public long capFor(long newSize) {
    return grants.values().stream()
        .reduce(
            adjustments.capFor(newSize), (sum, grant) -> Math.min(sum + grant, Rules.MAX_AMOUNT));
  }

  /** Whether a cut from before cluster format 6 has stopped above the size and the grants. */
  public boolean hasStoppedShort() {
    return capOncePaid() > capFor(size);
  }

  /** Whether its cap is just its size and what refunds have added. */
  boolean hasOnlyItsSize() {
    return grants.isEmpty()
        && owed == 0
        && cap == size + adjustments.refunded()
        && adjustments.equals(Adjustments.NONE.refunding(adjustments.refunded()));
  }

  /** The part of the cap that can expire or be taken back. */
  public long granted() {
    return grants.values().stream()
        .reduce(credits().shares(), (sum, grant) -> Math.min(sum + grant, Rules.MAX_AMOUNT));
  }

  public Pool withGrants(Map<String, Long> others) {
    return new Pool(size, cap, owed, cutVersion, falls, others, adjustments, window);
  }

  public Credits credits() {
    return adjustments.credits();
  }

  public Pool with(Credits others) {
    return with(adjustments.with(others));
  }

  public Pool with(Adjustments others) {
    return new Pool(size, cap, owed, cutVersion, falls, grants, others, window);
  }

  public Pool with(Window work) {
    return new Pool(size, cap, owed, cutVersion, falls, grants, adjustments, work);
  }

  Pool with(long newCap, long newOwed) {
    return new Pool(size, newCap, newOwed, cutVersion, falls, grants, adjustments, window);
  }

  public void write(ByteWriter out) {
    boolean adjusted = !adjustments.equals(Adjustments.NONE);
    out.varint(size).varint(cap).varint(owed);
    out.varint(
        cutVersion
            | (falls ? FALLS : 0)
            | (adjusted ? ADJUSTED : 0)
            | (window.older() == null ? 0 : WINDOW_FOLLOWS));
    out.list(grants.entrySet(), (grant, to) -> to.string(grant.getKey()).varint(grant.getValue()));
    if (adjusted) {
      adjustments.write(out);
    }
    if (window.older() != null) {
      window.write(out);
    }
  }

  public static Pool read(ByteReader in) {
    long size = in.varint();
    long cap = in.varint();
    long owed = in.varint();
    long cut = in.varint();
    Map<String, Long> grants = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      grants.put(in.string(), in.varint());
    }
    Adjustments adjustments = (cut & ADJUSTED) == 0 ? Adjustments.NONE : Adjustments.read(in);
    return new Pool(
        size,
        cap,
        owed,
        cut & ~(FALLS | ADJUSTED | WINDOW_FOLLOWS),
        (cut & FALLS) != 0,
        grants,
        adjustments,
        (cut & WINDOW_FOLLOWS) == 0 ? Window.EMPTY : Window.read(in));
  }
}
