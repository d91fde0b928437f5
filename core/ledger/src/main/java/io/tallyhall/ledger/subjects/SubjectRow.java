package io.tallyhall.ledger.subjects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.Position;
import io.tallyhall.api.Rules;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.LimitKind;
import io.tallyhall.ledger.budget.Refunded;
import io.tallyhall.ledger.budget.Use;
import io.tallyhall.ledger.limits.ChangeRule;
import io.tallyhall.ledger.limits.CounterKey;
import io.tallyhall.ledger.limits.Join;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Lineage;
import io.tallyhall.ledger.limits.Peak;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.limits.Sizes;
import io.tallyhall.ledger.table.SegmentedTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The counters and overrides of one subject or member. It has no budget of its own: its room is its
 * size less what it has taken, so a change of the limit needs no visit to it.
 */
public final class SubjectRow {
  /**
   * How often a row that could stay for ever is looked at, since its limit may have been deleted.
   */
  private static final long REVIEW_MS = 7 * 86_400_000L;

  /** Below both bounds, a row fits a table's value however long its numbers and windows grow. */
  public static final int FULL_COUNTERS = 4_096;

  private static final int FULL_BYTES = 128 << 10;

  /** A full row has room for this many in the window of every limit that it can have. */
  private static final int FEW_SLOTS = 16;

  private static final int FORMAT_6_COUNTERS = 224;

  // The flags below the number of counters.
  private static final int HAS_RANK = 1;
  private static final int HAS_OVERRIDES = 2;
  private static final int FLAG_BITS = 2;

  private static final byte[] UNNAMED = {};

  /** No text has this byte. */
  private static final byte BEFORE_THE_SUBJECT = -1;

  private static final int MOST_NAME_BYTES = 2 * Rules.MAX_TEXT_BYTES + 1;

  private final Position position;
  private final int rank;

  /** A member's has its subject's from cluster format 9, and is empty before format 8. */
  private byte[] name;

  private final List<Counter> counters;
  private List<Sizes> overrides = List.of();

  private SubjectRow(Position position, int rank, byte[] name, int counterCount) {
    this.position = position;
    this.rank = rank;
    this.name = name;
    counters = new ArrayList<>(counterCount + 2);
  }

  public static Position positionOf(Account account, Party party, Per level) {
    return party.rowAt(account.slot().workspace(), account.rank(), level);
  }

  public static SubjectRow empty(long workspaceHash, int rank, Party party, Per level) {
    return new SubjectRow(party.rowAt(workspaceHash, rank, level), rank, nameOf(party, level), 0);
  }

  public Position position() {
    return position;
  }

  /** With the position's workspace hash, names the account. */
  public int rank() {
    return rank;
  }

  /** In another cluster, which may rank its account otherwise. */
  public SubjectRow ranked(int newRank) {
    var row =
        new SubjectRow(
            new Position(
                position.workspace(), position.keyHigh(), position.keyLow() - rank + newRank),
            newRank,
            name,
            0);
    row.counters.addAll(counters);
    row.overrides = overrides;
    return row;
  }

  /** For a restore, which counts again the holds that it keeps. Returns whether it had any. */
  public boolean forgetHolds(LimitSet imaged) {
    boolean had = counters.stream().anyMatch(counter -> counter.holds > 0);
    if (had && isReadableBy(imaged)) {
      // The sizes that it has missed must not repay overage with the room of those holds.
      repay(imaged, Undecided.NOTHING);
    }
    for (Counter counter : counters) {
      counter.holds = 0;
      counter.held = 0;
    }
    return had;
  }

  public Per level() {
    return levelAt(position);
  }

  public static Per levelAt(Position position) {
    return (position.keyHigh() & 1) == 0 ? Per.SUBJECT : Per.MEMBER;
  }

  /** Its subject's, or its member's if that is known. */
  public @Nullable String name() {
    return name.length == 0 ? null : new String(name, 0, ownNameLength(), UTF_8);
  }

  /** {@link Party#NONE} if the row does not say. */
  public Party party() {
    if (level() == Per.SUBJECT) {
      return Party.of(name(), null);
    }
    int from = ownNameLength() + 1;
    return from > name.length
        ? Party.NONE
        : Party.of(new String(name, from, name.length - from, UTF_8), name());
  }

  /** As a row stores it. A member's alerts name its subject too, even if no call causes them. */
  public static byte[] nameOf(Party party, Per level) {
    byte[] own = party.nameBytes(level);
    if (level != Per.MEMBER) {
      return own;
    }
    byte[] subject = party.subjectBytes();
    byte[] both = Arrays.copyOf(own, own.length + 1 + subject.length);
    both[own.length] = BEFORE_THE_SUBJECT;
    System.arraycopy(subject, 0, both, own.length + 1, subject.length);
    return both;
  }

  private int ownNameLength() {
    int length = 0;
    while (length < name.length && name[length] != BEFORE_THE_SUBJECT) {
      length++;
    }
    return length;
  }

  /** Releases before 0.9.0 take all of the name for the member's. */
  public void forgetMembersSubject() {
    name = level() == Per.MEMBER ? Arrays.copyOf(name, ownNameLength()) : name;
  }

  List<Counter> counters() {
    return counters;
  }

  public int nameLength() {
    return name.length;
  }

  /** Of an encoded row whose position has been read. */
  public static int readNameLength(ByteReader in) {
    if ((in.varint() & HAS_RANK) != 0) {
      in.varint();
    }
    return in.upTo(MOST_NAME_BYTES);
  }

  /** The row must be that party's. */
  public void nameAfter(Party party) {
    name = nameOf(party, level());
  }

  /** Releases before 0.8.0 take every row with a name for a subject's. */
  public void forgetMembersName() {
    name = level() == Per.MEMBER ? UNNAMED : name;
  }

  public boolean isEmpty() {
    return counters.isEmpty() && overrides.isEmpty();
  }

  /** For a hold that is open: false only if its counter was dropped for want of room. */
  public boolean countsHolds(Limit limit, long periodEndMs) {
    Counter counter = find(limit.id(), periodEndMs);
    return counter != null && counter.holds > 0;
  }

  /** The limit's counter for the period that starts then; null if it has none. */
  public @Nullable Destination counterSince(Limit limit, long startMs) {
    return counters.stream()
        .filter(counter -> counter.limit == limit.id() && counter.endMs > startMs)
        .min(Comparator.comparingLong(counter -> counter.endMs))
        .map(counter -> requireNonNullElse(limit.lifetime(), new Period(startMs, counter.endMs)))
        .map(period -> new Destination(limit, period))
        .orElse(null);
  }

  public boolean has(Limit limit, long periodEndMs) {
    return find(limit.id(), periodEndMs) != null;
  }

  /** With the room that refunds have given back. */
  private long sizeWithRefunds(Limit limit, Counter counter) {
    return withRefunds(size(limit, counter.endMs), counter);
  }

  private static long withRefunds(long size, Counter counter) {
    return Math.min(size + counter.refunded.room(), Rules.MAX_AMOUNT);
  }

  public long size(Limit limit, long periodEndMs) {
    Sizes own = overrideOf(limit, periodEndMs);
    Sizes shared = requireNonNull(limit.sizes());
    long size =
        own == null ? Sizes.UNSET : own.carriedInto(shared.lineageIn(periodEndMs)).in(periodEndMs);
    return size == Sizes.UNSET ? shared.in(periodEndMs) : size;
  }

  /** The counter as it reads once that size has repaid its overage. It is not changed. */
  Counter repaid(Counter counter, Limit limit, long size) {
    if (counter.overage == 0) {
      return counter;
    }
    var repaid = new Counter(counter.limit, counter.endMs);
    repaid.absorb(counter);
    repaid.repay(withRefunds(size, repaid) - taken(limit, repaid));
    return repaid;
  }

  /** Negative by what holds must give back before anything fits. */
  public long room(Limit limit, long periodEndMs, long nowMs) {
    Counter counter = find(limit.id(), periodEndMs);
    return counter == null
        ? size(limit, periodEndMs)
        : sizeWithRefunds(limit, counter)
            - counter.used
            - counter.held
            - counter.overage
            - counter.window.totalAt(nowMs);
  }

  /** Without what was refunded within its period. */
  long unrefundedWork(Limit limit, long periodEndMs) {
    Counter counter = find(limit.id(), periodEndMs);
    return counter == null ? 0 : counter.used + counter.overage - counter.refunded.room();
  }

  public SubjectRow copy() {
    ByteWriter bytes = new ByteWriter();
    write(bytes);
    return read(new ByteReader(bytes.toArray()));
  }

  public long held(Limit limit, long periodEndMs) {
    Counter counter = find(limit.id(), periodEndMs);
    return counter == null ? 0 : counter.held;
  }

  /**
   * @param held by the hold that ends, or else 0
   * @param fitted how much of the work is known to fit; {@link #repay} finds out about the rest
   */
  public void count(
      Limit limit, Period period, Use use, long held, long asked, long fitted, long nowMs) {
    if (use.isOnHold() && !countsHolds(limit, period.endMs())) {
      return;
    }
    Counter counter = open(limit.id(), period);
    visit(limit, counter);
    if (use.holds()) {
      counter.held += asked;
      counter.holds += use == Use.HOLD ? 1 : 0;
      return;
    }
    LimitKind kind = LimitKind.ofOneCounter(limit.spec());
    if (kind.windowMs() > 0) {
      counter.window = counter.window.plus(asked, nowMs, kind.windowMs());
    }
    long paid = kind.isSoft() ? 0 : fitted;
    counter.used += kind.billed(paid);
    counter.overage = Math.min(counter.overage + kind.billed(asked - paid), Rules.MAX_AMOUNT);
    counter.held = Math.max(0, counter.held - held);
    counter.holds -= use == Use.END_HOLD ? 1 : 0;
  }

  public void count(Limit limit, Period period, Refunded refund) {
    Counter counter = open(limit.id(), period);
    visit(limit, counter);
    counter.refunded = counter.refunded.plus(refund);
  }

  /** For work that has just been counted. A cut that was made after it ended does not bind it. */
  public void repayAsOf(Limit limit, Period period, long work, long endedAtMs) {
    for (Peak peak : requireNonNull(limit.sizes()).peaks()) {
      Counter counter = endedAtMs < peak.cutAtMs() ? find(limit.id(), period.endMs()) : null;
      if (counter != null && peak.periodEndMs() == counter.endMs && !overrides(limit)) {
        counter.repay(Math.min(work, roomAt(peak, peak.size(), limit, counter)));
      }
    }
  }

  private static long roomAt(Peak peak, long size, Limit limit, Counter counter) {
    boolean wasSoft = LimitKind.ofOneCounter(limit.spec()).isSoft() != peak.hadOtherSoftness();
    return Math.min(counter.refunded.room() + size, Rules.MAX_AMOUNT)
        - counter.used
        - (wasSoft ? 0 : counter.held);
  }

  /** Moves the counters of replaced limits to those that go on from them. */
  public void follow(LimitSet limitSet) {
    for (int i = 0; i < limitSet.joins().size(); i++) {
      catchUp(limitSet.joins().get(i), limitSet);
    }
    for (int i = 0; !limitSet.successors().isEmpty() && i < counters.size(); i++) {
      Counter old = counters.get(i);
      CounterKey key = limitSet.successors().after(new CounterKey(old.limit, old.endMs));
      if (key != null && !awaitsAnother(old, limitSet)) {
        Limit limit = limitSet.limit(old.limit);
        if (old.endMs <= requireNonNull(limit.sizes()).fromMs()) {
          // Its limit has come back in a later period, with a version that says nothing of this
          // one.
          repayByMissedSizes(limit, old);
        } else {
          visit(limit, old);
        }
        old.repay(sizeWithRefunds(limit, old) - taken(limit, old));
        counters.remove(i);
        Counter next = open(key.limit(), key.period());
        visit(limitSet.limit(key.limit()), next);
        next.absorb(old);
        if (old.overage > 0 && limitSet.limit(key.limit()).isOfFormat7()) {
          // Its override kept the successor's sizes from it too, even if that has ended since.
          next.wasOverridden = old.wasOverridden;
        }
        i = -1;
      }
    }
  }

  /** Only overage depends on when counters met, so others just follow their links. */
  private void catchUp(Join join, LimitSet limitSet) {
    if (counters.stream()
        .noneMatch(
            it ->
                it.overage > 0
                    && it.visitedIn < join.version()
                    && join.sides().stream().anyMatch(it::isOf))) {
      return;
    }
    Limit limit = limitSet.limit(join.into().limit());
    var joined = new Counter(limit.id(), join.into().periodEndMs());
    for (Join.Side side : join.sides()) {
      var alone = new Counter(joined.limit, joined.endMs);
      alone.visitedIn = join.version();
      counters.stream().filter(it -> it.isOf(side)).forEach(alone::absorb);
      counters.removeIf(it -> it.isOf(side));
      for (Peak peak : side.peaks()) {
        if (alone.visitedIn < peak.cutIn()) {
          long own = overrideSince(peak.lineageBegunIn());
          alone.repay(roomAt(peak, own == Sizes.UNSET ? peak.size() : own, limit, alone));
        }
      }
      joined.absorb(alone);
    }
    joined.visitedIn = join.version();
    joined.wasOverridden = overrideSince(join.lineageBegunIn()) != Sizes.UNSET;
    counters.add(joined);
  }

  /** The size of the latest override in the lineage that began in that version. */
  long overrideSince(long version) {
    return overrides.stream()
        .filter(it -> it.lineage().firstVersion() == version)
        .max(Comparator.comparingLong(it -> it.lineage().stint()))
        .map(Sizes::size)
        .orElse(Sizes.UNSET);
  }

  /** Counters are repaid together from where they met. Older limits keep their own order. */
  private boolean awaitsAnother(Counter counter, LimitSet limitSet) {
    return limitSet.successors().endingIn(new CounterKey(counter.limit, counter.endMs)).stream()
        .skip(1)
        .anyMatch(
            key ->
                limitSet.limit(key.limit()).isOfFormat7()
                    && find(key.limit(), key.periodEndMs()) != null);
  }

  /** Turns overage into usage as far as there is room. Returns whether there was any. */
  public boolean repay(LimitSet limitSet, Undecided undecided) {
    follow(limitSet);
    boolean repaid = false;
    for (Counter counter : counters) {
      if (counter.overage > 0) {
        long owed = counter.overage;
        Limit limit = limitSet.limit(counter.limit);
        visit(limit, counter);
        counter.repay(
            sizeWithRefunds(limit, counter)
                - taken(limit, counter)
                - undecided.across(limitSet).of(position, counter.limit, counter.endMs).taking());
        repaid |= counter.overage < owed;
      }
    }
    return repaid;
  }

  /** Before any change: repays what the sizes that it has missed would have repaid. */
  private void visit(Limit limit, Counter counter) {
    repayByMissedSizes(limit, counter);
    counter.visitedIn = limit.version();
    counter.wasOverridden = overrides(limit);
  }

  private void repayByMissedSizes(Limit limit, Counter counter) {
    // An override's change is a visit, so one that applies now has done so since the last.
    boolean keptItsSize = limit.isOfFormat7() && overrides(limit);
    List<Peak> peaks = requireNonNull(limit.sizes()).peaks();
    for (int i = 0; counter.overage > 0 && i < peaks.size(); i++) {
      Peak peak = peaks.get(i);
      boolean hasMissedIt =
          counter.visitedIn
              < (counter.wasOverridden && !keptItsSize ? peak.lineageBegunIn() : peak.cutIn());
      if (peak.periodEndMs() != counter.endMs || !hasMissedIt) {
        continue;
      }
      if (!keptItsSize) {
        counter.repay(roomAt(peak, peak.size(), limit, counter));
      } else if (peak.hadOtherSoftness()) {
        counter.repay(roomAt(peak, size(limit, counter.endMs), limit, counter));
      }
    }
  }

  public LimitUsage usage(Limit limit, Period period, long nowMs, Undecided undecided) {
    return usage(limit, period, nowMs, undecided, false);
  }

  public LimitUsage usage(
      Limit limit, Period period, long nowMs, Undecided undecided, boolean deleted) {
    long endMs = period.endMs();
    Counter counter = requireNonNullElse(find(limit.id(), endMs), new Counter(limit.id(), endMs));
    return usage(counter, size(limit, endMs), limit, period, nowMs, undecided, deleted);
  }

  LimitUsage usage(
      Counter counter,
      long ownSize,
      Limit limit,
      Period period,
      long nowMs,
      Undecided undecided,
      boolean deleted) {
    long endMs = period.endMs();
    long size = withRefunds(ownSize, counter);
    long cap = Math.max(size, taken(limit, counter));
    boolean closed =
        endMs <= nowMs
            && counter.holds == 0
            && undecided.of(position, limit.id(), endMs).claims() == 0;
    return new LimitUsage(
        limit.name(),
        limit.spec().meter(),
        cap,
        counter.used,
        counter.held,
        period.isEndless() ? size : size(limit, Answer.NEVER),
        period.startMs(),
        endMs,
        closed,
        deleted,
        counter.overage,
        cap - size,
        counter.refunded.amount(),
        limit.spec().windowMs() > 0 ? counter.window.at(nowMs) : null,
        LimitKind.ofOneCounter(limit.spec()).isSoft());
  }

  static long taken(Limit limit, Counter counter) {
    return counter.used + (LimitKind.ofOneCounter(limit.spec()).isSoft() ? 0 : counter.held);
  }

  public boolean overrides(Limit limit) {
    Sizes own = overrideOf(limit, Answer.NEVER);
    return own != null && own.size() != Sizes.UNSET;
  }

  /** From the period that starts then. {@link Sizes#UNSET} ends the override. */
  public void override(Limit limit, long size, long periodStartMs) {
    Lineage lineage = requireNonNull(limit.sizes()).lineage();
    Sizes own = overrideOf(limit, Answer.NEVER);
    Sizes before = own == null ? Sizes.of(lineage, Sizes.UNSET) : own.carriedInto(lineage);
    overrides = new ArrayList<>(overrides);
    overrides.remove(before);
    Sizes after = before.resized(size, periodStartMs);
    if (after.size() != Sizes.UNSET || after.earlier() != Sizes.UNSET || hidesAnOlder(after)) {
      overrides.add(after);
    }
  }

  /** One that has ended stays while a period that it sized can be read. */
  public void dropEndedOverrides(LimitSet limitSet, long nowMs) {
    dropEndedOverrides(limitSet, nowMs, ChangeRule.FORMAT_7);
  }

  public void dropEndedOverrides(LimitSet limitSet, long nowMs, ChangeRule rule) {
    Set<Sizes> kept = new LinkedHashSet<>();
    List<Sizes> ended = new ArrayList<>();
    for (Limit limit : limitSet.limits()) {
      Sizes sizes = limit.sizes();
      if (sizes == null) {
        continue;
      }
      Sizes own = overrideOf(limit, Answer.NEVER);
      if (own != null && limit.live()) {
        if (own.size() != Sizes.UNSET
            || nowMs < readableUntilMs(limit, own.fromMs())
            || hidesAnOlder(own)) {
          kept.add(own);
        }
      } else if (own != null
          && (mayBeReadIfPutAgain(limit, nowMs)
              || (rule != ChangeRule.FORMAT_6 && owesOn(limit)))) {
        ended.add(own);
      }
      Sizes earlier = overrideOf(limit, sizes.fromMs());
      if (earlier != null
          && !limit.spec().isEndless()
          && nowMs < readableUntilMs(limit, sizes.fromMs())) {
        ended.add(earlier);
      }
    }
    int most = rule == ChangeRule.FORMAT_6 ? LimitSet.MAX_LIVE_LIMITS - 1 : Integer.MAX_VALUE;
    ended.stream().limit(Math.max(0, most - kept.size())).forEach(kept::add);
    overrides = List.copyOf(kept);
  }

  /** If so, the limit's own size would repay that once the override is gone. */
  private boolean owesOn(Limit limit) {
    return counters.stream().anyMatch(it -> it.limit == limit.id() && it.overage > 0);
  }

  private static boolean mayBeReadIfPutAgain(Limit deleted, long nowMs) {
    List<Period> pauses = deleted.pauses().spans();
    return !deleted.spec().isEndless()
        && !pauses.isEmpty()
        && nowMs < pauses.getLast().startMs() + 2 * deleted.spec().longestPeriodMs();
  }

  /** Drops the counters that can no longer be read. */
  public void dropStale(LimitSet limitSet, long nowMs) {
    for (int i = counters.size() - 1; i >= 0; i--) {
      Counter counter = counters.get(i);
      counter.window = counter.window.at(nowMs);
      if (counter.isEmpty()
          || (counter.holds == 0
              && counter.endMs <= nowMs
              && readableUntilMs(limitSet.limit(counter.limit), counter.endMs) <= nowMs)) {
        counters.remove(i);
      }
    }
  }

  /** If so, its subject or member must get no new key or override. */
  public boolean isFull() {
    ByteWriter encoded = new ByteWriter();
    write(encoded);
    return counters.size() >= FULL_COUNTERS || encoded.size() >= FULL_BYTES;
  }

  /** The oldest work then leaves each window later, and none sooner. */
  public void shortenWindows() {
    counters.forEach(counter -> counter.window = counter.window.within(FEW_SLOTS));
  }

  /** Loses counters and counts work for too long, so as to fit the 16 KiB of cluster format 6. */
  public void squeeze(LimitSet limitSet) {
    int windows = 0;
    for (Counter counter : counters) {
      windows += counter.window.older() == null ? 0 : 1;
    }
    while (counters.size() > FORMAT_6_COUNTERS) {
      counters.remove(
          Collections.min(
              counters,
              Comparator.comparing((Counter it) -> limitSet.limit(it.limit).live())
                  .thenComparingLong(it -> it.endMs)));
    }
    for (int i = 0; windows > 0 && i < counters.size(); i++) {
      // Two slots take less than the longest counter.
      counters.get(i).window =
          counters.get(i).window.within(1 + 2 * (FORMAT_6_COUNTERS - counters.size()) / windows);
    }
  }

  /** When it should next be tidied. The end of a hold does that anyway. */
  public long dueMs(LimitSet limitSet, long nowMs) {
    long reviewMs = (nowMs / REVIEW_MS + 2) * REVIEW_MS;
    long dueMs = overrides.isEmpty() ? 0 : reviewMs;
    for (Counter counter : counters) {
      Limit limit = limitSet.limit(counter.limit);
      long staleMs =
          limit.spec().windowMs() > 0
              ? counter.window.leavesAtMs()
              : readableUntilMs(limit, counter.endMs);
      dueMs = Math.max(dueMs, counter.holds > 0 ? reviewMs : staleMs);
    }
    return dueMs;
  }

  /** By then the period after the one that ends at {@code endMs} is over too. */
  private static long readableUntilMs(Limit limit, long endMs) {
    return endMs == Answer.NEVER ? endMs : endMs + limit.spec().longestPeriodMs();
  }

  /** False if all that it has is from before a purge of its workspace. */
  public boolean isRememberedBy(LimitSet limitSet) {
    int forgotten = limitSet.forgottenLimits();
    return isReadableBy(limitSet)
        && (forgotten == 0
            || counters.stream().anyMatch(counter -> counter.limit >= forgotten)
            || limitSet.remembered().stream()
                .anyMatch(
                    limit -> !limit.spec().isPooled() && overrideOf(limit, Answer.NEVER) != null));
  }

  public boolean isReadableBy(LimitSet limitSet) {
    for (Counter counter : counters) {
      if (counter.limit >= limitSet.limits().size()
          || limitSet.limit(counter.limit).spec().isPooled()) {
        return false;
      }
    }
    return true;
  }

  /** The latest one that lasts into that period's stint. */
  private @Nullable Sizes overrideOf(Limit limit, long periodEndMs) {
    Lineage lineage = requireNonNull(limit.sizes()).lineageIn(periodEndMs);
    Sizes latest = null;
    for (int i = 0; i < overrides.size(); i++) {
      Sizes own = overrides.get(i);
      if (lineage.continues(own.lineage())
          && (latest == null || own.lineage().continues(latest.lineage()))) {
        latest = own;
      }
    }
    return latest;
  }

  /** If so, dropping it would bring the older one back. */
  private boolean hidesAnOlder(Sizes own) {
    return overrides.stream()
        .anyMatch(it -> !it.equals(own) && own.lineage().continues(it.lineage()));
  }

  @Nullable Counter find(int limit, long endMs) {
    for (int i = 0; i < counters.size(); i++) {
      Counter counter = counters.get(i);
      if (counter.limit == limit && counter.endMs == endMs) {
        return counter;
      }
    }
    return null;
  }

  /** A new counter takes the place of any from before the last period. */
  Counter open(int limit, Period period) {
    Counter counter = find(limit, period.endMs());
    if (counter == null) {
      counters.removeIf(
          old -> old.limit == limit && old.holds == 0 && old.endMs < period.startMs());
      counter = new Counter(limit, period.endMs());
      counters.add(counter);
    }
    return counter;
  }

  public void write(ByteWriter out) {
    position.write(out);
    out.varint(
        counters.size() << FLAG_BITS
            | (rank == 0 ? 0 : HAS_RANK)
            | (overrides.isEmpty() ? 0 : HAS_OVERRIDES));
    if (rank != 0) {
      out.varint(rank);
    }
    out.bytes(name);
    for (Counter counter : counters) {
      counter.write(out);
    }
    if (!overrides.isEmpty()) {
      out.list(overrides, Sizes::write);
    }
  }

  public static SubjectRow read(ByteReader in) {
    return read(in, null, LimitSet.EMPTY);
  }

  /**
   * A name that the caller knows saves a copy, and names a row that was stored without one. Such a
   * row was admitted without its subject's name, so it takes that only if alerts need it.
   */
  public static SubjectRow read(ByteReader in, byte @Nullable [] knownName, LimitSet limitSet) {
    int remaining = in.remaining();
    Position position = Position.read(in);
    int head = in.upTo(Math.min(remaining, SegmentedTable.MAX_VALUE_BYTES) << FLAG_BITS);
    int rank = (head & HAS_RANK) == 0 ? 0 : in.upTo(Integer.MAX_VALUE);
    byte[] name = knownName;
    int storedLength = 0;
    if (name == null) {
      name = in.bytes();
    } else {
      storedLength = in.count();
      in.skip(storedLength);
    }
    SubjectRow row = new SubjectRow(position, rank, name, head >> FLAG_BITS);
    if (knownName != null && storedLength < knownName.length && !limitSet.alertsMembers()) {
      row.forgetMembersSubject();
    }
    for (int left = head >> FLAG_BITS; left > 0; left--) {
      row.counters.add(Counter.read(in));
    }
    if ((head & HAS_OVERRIDES) != 0) {
      row.overrides = in.list(Sizes::read);
    }
    if (row.name.length > MOST_NAME_BYTES
        || remaining - in.remaining() > SegmentedTable.MAX_VALUE_BYTES) {
      throw new MalformedException("a subject's row is too large");
    }
    return row;
  }
}
