package io.tallyhall.ledger.wallet;

import io.tallyhall.api.Answer;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A wallet's sources in the order of paying. Its indexes let a call pass by those that are spent or
 * have ended. Each source keeps them up to date, and none is stored.
 */
final class Sources implements Iterable<Source> {
  private static final Payers NOBODY = new Payers();

  private final NavigableSet<Source> all = new TreeSet<>();
  private final NavigableSet<Source> liveCredit = new TreeSet<>();
  private final Map<String, Source> grants = new HashMap<>(2);
  private final Payers credit = new Payers();
  private final Map<Long, Payers> byFamily = new HashMap<>(2);
  private @Nullable Source latestGrant;
  private long keyed;
  private long keyChars;

  Source add(long serial, Source.Kind kind, String key, long expiresAtMs) {
    Source source = new Source(this, serial, kind, key, expiresAtMs);
    all.add(source);
    countKey(source, 1);
    if (source.isAGrant()) {
      grants.putIfAbsent(key, source);
      latestGrant = latestGrant == null || latestGrant.serial < serial ? source : latestGrant;
    }
    countPayer(source, 1);
    return source;
  }

  void removeAll(Collection<Source> dropped) {
    for (Source source : dropped) {
      all.remove(source);
      countKey(source, -1);
      grants.remove(source.key, source);
      countPayer(source, -1);
    }
    latestGrant =
        grants.values().stream().max(Comparator.comparingLong(it -> it.serial)).orElse(null);
  }

  /** With -1 before a source ends or changes its family, and with 1 afterwards. */
  void countPayer(Source source, int sign) {
    if (!source.isLive() || source.isSize()) {
      return;
    } else if (!source.isCredit()) {
      Payers family = byFamily.computeIfAbsent(source.family(), _ -> new Payers());
      family.count(source, sign);
      if (family.members == 0) {
        byFamily.remove(source.family());
      }
      return;
    }
    credit.count(source, sign);
    if (sign > 0) {
      liveCredit.add(source);
    } else {
      liveCredit.remove(source);
    }
  }

  void noteLeft(Source source, long availableBefore) {
    if (source.isLive() && !source.isSize()) {
      (source.isCredit() ? credit : family(source.family()))
          .change(source, availableBefore, source.available());
    }
  }

  @Override
  public Iterator<Source> iterator() {
    return all.iterator();
  }

  Stream<Source> stream() {
    return all.stream();
  }

  int size() {
    return all.size();
  }

  Stream<Source> ofKind(Source.Kind kind) {
    // A stream of a tail would first count all of it.
    return Stream.iterate(
        all.ceiling(firstOf(kind)), it -> it != null && it.kind == kind, all::higher);
  }

  /** With those that are spent. */
  NavigableSet<Source> liveCredit() {
    return liveCredit;
  }

  @Nullable Source rollover() {
    Source first = liveCredit.ceiling(firstOf(Source.Kind.ROLLOVER));
    return first != null && first.kind == Source.Kind.ROLLOVER ? first : null;
  }

  /** {@link Answer#NEVER} if no credit will expire. */
  long creditEndsAtMs() {
    return liveCredit.isEmpty() ? Answer.NEVER : liveCredit.first().expiresAtMs;
  }

  boolean haveCredit() {
    return !all.isEmpty() && all.last().isCredit();
  }

  @Nullable Source grant(String key) {
    return grants.get(key);
  }

  @Nullable Source latestGrant() {
    return latestGrant;
  }

  Payers credit() {
    return credit;
  }

  /** Its plain grants and refunded room. */
  Payers family(long family) {
    return byFamily.getOrDefault(family, NOBODY);
  }

  /** Its size, and then all else that it may spend and that has something left. */
  Iterable<Source> payersOf(PeriodSpending period) {
    return () ->
        new Iterator<>() {
          private final Iterator<Source> size = List.of(period.size).iterator();
          private final Iterator<Source> plain = family(period.family).available.iterator();
          private final Iterator<Source> credits = credit.available.iterator();

          @Override
          public boolean hasNext() {
            return size.hasNext() || plain.hasNext() || credits.hasNext();
          }

          @Override
          public Source next() {
            return (size.hasNext() ? size : plain.hasNext() ? plain : credits).next();
          }
        };
  }

  /** What those have left beside its size. It stops well above the greatest amount. */
  long grantedTo(PeriodSpending period) {
    return family(period.family).sum() + credit.sum();
  }

  long keyed() {
    return keyed;
  }

  long keyChars() {
    return keyChars;
  }

  private void countKey(Source source, int sign) {
    keyed += source.key.isEmpty() ? 0 : sign;
    keyChars += (long) sign * source.key.length();
  }

  private Source firstOf(Source.Kind kind) {
    return new Source(this, Long.MIN_VALUE, kind, "", Long.MIN_VALUE);
  }
}
