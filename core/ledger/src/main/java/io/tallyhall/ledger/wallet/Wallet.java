package io.tallyhall.ledger.wallet;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Rules;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.limits.CounterKey;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * All that can pay under one limit's name and meter, and all that it has paid. It has no clock and
 * no calendar, and knows no key of any work.
 *
 * <p>Its caller has three duties.
 *
 * <ul>
 *   <li>It gives events in the order of their instants, with {@link #applyNextDue} in its place.
 *   <li>It {@link #count counts} all of the open span's usage before any other call.
 *   <li>It stores a number with each key, which is at least {@link #spanNumber} as of the key's
 *       admission, and offers a greater one than any key has as {@code nextSpan}. So a workspace's
 *       wallets can share one series of numbers.
 * </ul>
 */
public final class Wallet {
  private static final int WALLET_BYTES = 240;
  private static final int SOURCE_BYTES = 200;
  private static final int TAB_BYTES = 440;
  private static final int SPAN_BYTES = 240;
  private static final int PART_BYTES = 64;

  private final Books books;

  public Wallet() {
    this(new Books());
  }

  Wallet(Books books) {
    this.books = books;
  }

  /**
   * Begins a period, resizes the current one, or puts another limit in its place.
   *
   * @param predecessor the period whose size it goes on spending, if that still runs
   */
  public void enter(Terms terms, @Nullable CounterKey predecessor, long nextSpan) {
    new Succession(books, nextSpan).enter(terms, predecessor);
    settle();
  }

  /** In place of entering and ending that many periods with no usage. None may be current. */
  public void rollIdlePeriods(long periods, long size, long upTo) {
    long lacking = Math.max(0, upTo - books.rolledOver());
    books.rollover().left += size > 0 && periods > lacking / size ? lacking : periods * size;
    settle();
  }

  /** For a limit that is deleted. Its holds and refunds go on as before. */
  public void stopRollover() {
    books.tabs.forEach(tab -> tab.rollover = 0);
  }

  /** A period must be current, and the key must be {@link #findGrant new}. */
  public void grant(Grant grant, long nextSpan) {
    Tab current = books.current();
    if (current == null || findGrant(grant.key()).isPresent()) {
      throw new AssertionError("cannot add " + grant);
    }
    books.closeSpan(nextSpan);
    Source source = grant.addTo(books);
    source.left = grant.amount();
    source.family = current.family;
    source.fromSpan = nextSpan;
    settle();
  }

  /** For a known grant. Returns {@link #takenBack}. */
  public long takeBack(String key, long nextSpan) {
    Source grant = books.findGrant(key).orElseThrow();
    new Endings(books, nextSpan).takeBack(grant);
    settle();
    return grant.takenBack;
  }

  /** For a workspace that is deleted. The rollover balance ends too. */
  public void endAllCredit(long nextSpan) {
    new Endings(books, nextSpan).endAllCredit();
    settle();
  }

  /** When credit or a period next ends; {@link Answer#NEVER} if none will. */
  public long dueAtMs() {
    return Endings.dueAtMs(books);
  }

  /**
   * Ends the credit and then the periods of that instant. Holds that end at it must be counted
   * before, and the next period is {@link #enter entered} afterwards.
   */
  public void applyNextDue(long nextSpan) {
    new Endings(books, nextSpan).applyNextDue();
    settle();
  }

  /**
   * In place of {@link #applyNextDue} for each end until then, which must be before {@link
   * Outlook#sourcesEndAtMs}. Returns the last of them.
   */
  public long endReplacedPeriods(long throughMs) {
    long lastMs = Endings.endReplacedPeriods(books, throughMs);
    settle();
    return lastMs;
  }

  /**
   * Counts a call, whose key is new or has a hold. What a hard limit holds must fit in its {@link
   * #room}. Calls on the open span may come as one sum, except while it {@link #needsEachCall}.
   */
  public void count(CounterKey period, long keysSpan, Usage change, long nextSpan) {
    new Counting(books, nextSpan).count(tab(period), keysSpan, change);
  }

  /** Gives back the room of work in that period, unless the period is over. */
  public void refund(CounterKey period, long keysSpan, long amount, long nextSpan) {
    books
        .findTab(period)
        .filter(Tab::isRunning)
        .ifPresent(tab -> new Counting(books, nextSpan).refund(tab, keysSpan, amount));
  }

  /**
   * Saves memory, once no key with a lower number can be refunded, except open holds.
   *
   * @param oldestPeriodMs plain grants stay known if their period starts no earlier
   */
  public void fold(long oldestKeysSpan, long oldestPeriodMs) {
    new Folding(books).fold(oldestKeysSpan, oldestPeriodMs);
  }

  public void forgetFinalPeriods() {
    books.tabs.removeIf(Tab::isFinal);
  }

  /** Drops its period and ends its spent credit, if it {@link Outlook#hasOnlyASize}. */
  public void rest() {
    books.tabs.clear();
    books.sources.stream()
        .filter(source -> source.isCredit() && source.isLive())
        .forEach(source -> source.untilSpan = books.spanNumber);
  }

  /** The last {@code nextSpan} that it has had a use for. */
  public long spanNumber() {
    return books.spanNumber;
  }

  /** The least {@code nextSpan} that it would take. */
  public long leastNextSpan() {
    return books.spanNumber + (books.isInUse(books.spanNumber) ? 1 : 0);
  }

  /** What its keeper must know beyond the amounts. */
  public Outlook outlook() {
    return new Outlook(books);
  }

  public boolean isInOpenSpan(CounterKey period, long keysSpan) {
    return tab(period).spansOf(keysSpan).stream().anyMatch(books::isOpen);
  }

  /**
   * Whether something waits for what the open span's holds give back, so that the order of its
   * calls matters. A split workspace must then keep the current budget gathered.
   */
  public boolean needsEachCall() {
    Tab current = books.current();
    return current != null
        && ((!current.soft && current.debt() > 0)
            || books.tabs.stream()
                .anyMatch(tab -> tab.mayCallBack() || tab.waitsFor(current.size)));
  }

  /** The most that a hard limit can admit in that period, or add to one of its holds. */
  public long room(CounterKey period) {
    Tab tab = tab(period);
    if (tab.isCurrent() || tab.size.rolled == 0) {
      return books.roomIn(tab, _ -> true);
    }
    Wallet trial = copy();
    new Settlement(trial.books).callBackSize(trial.tab(period), Rules.MAX_AMOUNT);
    return trial.books.roomIn(trial.tab(period), _ -> true);
  }

  public Reading reading(CounterKey period) {
    return reading(tab(period));
  }

  public Statement statement(CounterKey period) {
    return statement(tab(period));
  }

  /** Of all the periods that it has not forgotten, the current one last. */
  public List<Statement> statements() {
    return books.tabs.stream().map(this::statement).toList();
  }

  private Statement statement(Tab tab) {
    long kept = 0;
    for (Span span : tab.totals.holding) {
      if (span.parts.hasAny(it -> !it.isLive())) {
        kept += span.parts.last(span.paid() - span.used()).only(it -> !it.isLive()).sum();
      }
    }
    return new Statement(
        tab.key, reading(tab), tab.debt(), tab.refunded, kept, Math.max(0, -tab.size.left));
  }

  private Reading reading(Tab tab) {
    long room =
        tab.isCurrent() || tab.debt() > 0
            ? books.roomIn(tab, source -> tab.isCurrent() || !source.isCredit())
            : tab.unspent();
    return new Reading(
        tab.taken() + room,
        tab.refunded + tab.totals.used,
        Tab.bounded(tab.totals.held),
        Math.min(tab.debt(), Rules.MAX_AMOUNT),
        tab.isFinal());
  }

  /**
   * The credit and the current period's grants that have something left, in the order of paying.
   */
  public List<Balance> balances() {
    Tab current = books.current();
    Parts pledges = books.pledges();
    Parts left = books.spare();
    pledges.forEach(left::add);
    return left
        .only(it -> it.isCredit() || (current != null && current.maySpend(it)))
        .sources()
        .stream()
        .filter(source -> !source.key.isEmpty())
        .map(source -> new Balance(Grant.of(source), left.of(source), pledges.of(source)))
        .toList();
  }

  /** The same, if the open span has that much work which is yet to be counted. */
  public List<Balance> balancesAfter(long work) {
    Tab current = books.current();
    if (current == null || work <= 0) {
      return balances();
    }
    // Its holds may have ended, and what they pledge counts as left anyway.
    Span open = current.spans.getLast();
    Wallet trial = copy();
    trial.count(
        current.key, open.number, new Usage(work, -open.held(), -open.holds()), leastNextSpan());
    return trial.balances();
  }

  public Optional<Grant> findGrant(String key) {
    return books.findGrant(key).map(Grant::of);
  }

  public boolean isTakenBack(String key) {
    return books.findGrant(key).filter(Source::isTakenBack).isPresent();
  }

  /** What was neither spent nor pledged of such a grant, and what holds have given back since. */
  public long takenBack(String key) {
    return books.findGrant(key).orElseThrow().takenBack;
  }

  /** An estimate from above of the heap that it takes. */
  public long footprintBytes() {
    long bytes = WALLET_BYTES;
    for (Source source : books.sources) {
      bytes += SOURCE_BYTES + 2L * source.key.length();
    }
    for (Tab tab : books.tabs) {
      bytes += TAB_BYTES + bytesOf(tab.reach);
      for (Span span : tab.spans) {
        bytes += SPAN_BYTES + bytesOf(span.parts);
      }
    }
    return bytes;
  }

  private static long bytesOf(Parts parts) {
    return (long) PART_BYTES * parts.sources().size();
  }

  /** It shares nothing with this one, so an event can be tried on it. */
  public Wallet copy() {
    ByteWriter out = new ByteWriter();
    write(out);
    return read(new ByteReader(out.toArray()));
  }

  public void write(ByteWriter out) {
    write(() -> out);
  }

  /** Each source and span may begin a new piece. */
  public void write(Supplier<ByteWriter> pieces) {
    BooksCodec.write(books, pieces);
  }

  public static Wallet read(ByteReader in) {
    return read(() -> in);
  }

  public static Wallet read(Supplier<ByteReader> pieces) {
    return new Wallet(new BooksCodec(pieces).read());
  }

  Books books() {
    return books;
  }

  private Tab tab(CounterKey period) {
    return books.findTab(period).orElseThrow();
  }

  private void settle() {
    new Settlement(books).run();
  }
}
