package io.tallyhall.ledger.wallet;

import io.tallyhall.api.Answer;
import io.tallyhall.api.PaidBy;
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
  public static final long NO_HOLD = 0;

  private static final int WALLET_BYTES = 800;
  private static final int SOURCE_BYTES = 440;
  private static final int PERIOD_BYTES = 1_000;
  private static final int SPAN_BYTES = 360;
  private static final int PART_BYTES = 104;

  private final WalletState state;

  public Wallet() {
    this(new WalletState());
  }

  Wallet(WalletState state) {
    this.state = state;
  }

  /**
   * Begins a period, resizes the current one, or puts another limit in its place.
   *
   * @param predecessor the period whose size it goes on spending, if that still runs
   */
  public void enter(Terms terms, @Nullable CounterKey predecessor, long nextSpan) {
    new Succession(state, nextSpan).enter(terms, predecessor);
    settle();
  }

  /** In place of entering and ending that many periods with no usage. None may be current. */
  public void rollIdlePeriods(long periods, long size, long upTo) {
    long lacking = Math.max(0, upTo - state.rolledOver());
    state.rollover().addLeft(size > 0 && periods > lacking / size ? lacking : periods * size);
    settle();
  }

  /** For a limit that is deleted. Its holds and refunds go on as before. */
  public void stopRollover() {
    state.periods.forEach(spending -> spending.rollover = 0);
  }

  /** A period must be current, and the key must be {@link #findGrant new}. */
  public void grant(Grant grant, long nextSpan) {
    PeriodSpending current = state.current();
    if (current == null || findGrant(grant.key()).isPresent()) {
      throw new AssertionError("cannot add " + grant);
    }
    state.closeSpan(nextSpan);
    Source source = grant.addTo(state);
    source.addLeft(grant.amount());
    source.setFamily(current.family);
    source.fromSpan = nextSpan;
    settle();
  }

  /** For a known grant. Returns {@link #takenBack}. */
  public long takeBack(String key, long nextSpan) {
    Source grant = state.findGrant(key).orElseThrow();
    new Endings(state, nextSpan).takeBack(grant);
    settle();
    return grant.takenBack;
  }

  /** For a workspace that is deleted. The rollover balance ends too. */
  public void endAllCredit(long nextSpan) {
    new Endings(state, nextSpan).endAllCredit();
    settle();
  }

  /** When credit or a period next ends; {@link Answer#NEVER} if none will. */
  public long dueAtMs() {
    return Endings.dueAtMs(state);
  }

  /**
   * Ends the credit and then the periods of that instant. Holds that end at it must be counted
   * before, and the next period is {@link #enter entered} afterwards.
   */
  public void applyNextDue(long nextSpan) {
    new Endings(state, nextSpan).applyNextDue();
    settle();
  }

  /**
   * In place of {@link #applyNextDue} for each end until then, which must be before {@link
   * Outlook#sourcesEndAtMs}. Returns the last of them.
   */
  public long endReplacedPeriods(long throughMs) {
    long lastMs = Endings.endReplacedPeriods(state, throughMs);
    settle();
    return lastMs;
  }

  /**
   * Counts a call, whose key is new or has a hold. What a hard limit holds must fit in its {@link
   * #room}. Calls on the open span may come as one sum, except while it {@link #needsEachCall}.
   */
  public void count(CounterKey period, long keysSpan, Usage change, long nextSpan) {
    count(period, keysSpan, NO_HOLD, change, nextSpan);
  }

  /**
   * The same for a hold's growth or end. No grant that has ended will then pay for more than the
   * hold had at that time.
   *
   * @param hold tells it from the other holds of its span
   */
  public void count(CounterKey period, long keysSpan, long hold, Usage change, long nextSpan) {
    new Counting(state, nextSpan).count(spendingOf(period), keysSpan, hold, change);
  }

  /** Whether that key's span can {@link #count} a call that adds so many holds. */
  public boolean takes(CounterKey period, long keysSpan, long holds) {
    return Counting.takes(state, spendingOf(period), keysSpan, holds);
  }

  /** Whether it can no longer tell what has paid for that key, though its period still runs. */
  public boolean hasFolded(CounterKey period, long keysSpan) {
    return state
        .findPeriod(period)
        .filter(PeriodSpending::isRunning)
        .filter(it -> keysSpan < state.foldedBelow || hasLostPayers(it.spansOf(keysSpan)))
        .isPresent();
  }

  /** Cluster format 8 left no other sign of a fold. */
  private boolean hasLostPayers(List<Span> spans) {
    return spans.stream().anyMatch(span -> !state.isOpen(span) && span.paid() > span.parts.sum());
  }

  /** Gives back the room of work in that period, unless the period is over. */
  public void refund(CounterKey period, long keysSpan, long amount, long nextSpan) {
    state
        .findPeriod(period)
        .filter(PeriodSpending::isRunning)
        .ifPresent(spending -> new Counting(state, nextSpan).refund(spending, keysSpan, amount));
  }

  /**
   * Saves memory, once no key with a lower number can be refunded, except open holds.
   *
   * @param oldestPeriodMs plain grants stay known if their period starts no earlier
   */
  public void fold(long oldestKeysSpan, long oldestPeriodMs) {
    new Folding(state).fold(oldestKeysSpan, oldestPeriodMs);
  }

  public boolean usesFormat9() {
    return state.usesFormat9;
  }

  public void beginFormat9() {
    state.usesFormat9 = true;
  }

  public boolean keepsReceipts() {
    return state.nextReceipt != null;
  }

  /** From now on, a final period's {@link #statement} says what has paid for it. */
  public void beginReceipts(long reachedMs) {
    new Receipts(state).begin(reachedMs);
  }

  public void forgetFinalPeriods() {
    state.forgetPeriods(PeriodSpending::isFinal);
  }

  /** Drops its period and ends its spent credit, if it {@link Outlook#hasOnlyASize}. */
  public void rest() {
    state.forgetPeriods(_ -> true);
    List.copyOf(state.sources.liveCredit()).forEach(state::end);
  }

  /** The last {@code nextSpan} that it has had a use for. */
  public long spanNumber() {
    return state.spanNumber;
  }

  /** The least {@code nextSpan} that it would take. */
  public long leastNextSpan() {
    return state.spanNumber + (state.isInUse(state.spanNumber) ? 1 : 0);
  }

  /** What its keeper must know beyond the amounts. */
  public Outlook outlook() {
    return new Outlook(state);
  }

  public boolean isInOpenSpan(CounterKey period, long keysSpan) {
    return spendingOf(period).spansOf(keysSpan).stream().anyMatch(state::isOpen);
  }

  /**
   * Whether something waits for what the open span's holds give back, so that the order of its
   * calls matters. A split workspace must then keep the current budget gathered.
   */
  public boolean needsEachCall() {
    PeriodSpending current = state.current();
    return current != null
        && ((!current.soft && current.debt() > 0)
            || state.periods.stream()
                .anyMatch(spending -> spending.mayCallBack() || spending.waitsFor(current.size)));
  }

  /** The most that a hard limit can admit in that period, or pay of an excess. */
  public long room(CounterKey period) {
    PeriodSpending spending = spendingOf(period);
    if (spending.isCurrent() || spending.size.rolled == 0) {
      return state.roomIn(spending);
    }
    Wallet trial = copy();
    new Settlement(trial.state).callBackSize(trial.spendingOf(period), Rules.MAX_AMOUNT);
    return trial.state.roomIn(trial.spendingOf(period));
  }

  /** The same for a hold's growth, which may also take what a successor has left. */
  public long roomToGrow(CounterKey period) {
    PeriodSpending spending = spendingOf(period);
    return Math.min(spending.headroom(), room(period) + state.lentForGrowth(spending).sum());
  }

  /** Whether some period of that limit spends the same size. */
  public boolean sharesItsSize(CounterKey period, int limit) {
    Source size = spendingOf(period).size;
    return state.periods.stream().anyMatch(it -> it.key.limit() == limit && it.size.equals(size));
  }

  public Reading reading(CounterKey period) {
    return reading(spendingOf(period));
  }

  public Statement statement(CounterKey period) {
    return statement(spendingOf(period));
  }

  /** Of all the periods that it has not forgotten, the current one last. */
  public List<Statement> statements() {
    return state.periods.stream().map(this::statement).toList();
  }

  private Statement statement(PeriodSpending spending) {
    long kept = 0;
    for (Span span : spending.totals.holdingEnded) {
      kept += span.pledged().only(it -> !it.isLive()).sum();
    }
    return new Statement(
        spending.key,
        reading(spending),
        spending.debt(),
        spending.refunded,
        kept,
        Math.max(0, -spending.size.left()),
        new Receipts(state).of(spending));
  }

  private Reading reading(PeriodSpending spending) {
    long room =
        spending.isCurrent()
            ? state.roomIn(spending)
            : spending.debt() > 0
                ? state.roomIn(spending, source -> !source.isCredit())
                : spending.unspent();
    return new Reading(
        spending.taken() + room,
        spending.refunded + spending.totals.used,
        PeriodSpending.bounded(spending.totals.held),
        Math.min(spending.debt(), Rules.MAX_AMOUNT),
        spending.isFinal());
  }

  /**
   * The credit and the current period's grants that have something left, in the order of paying.
   */
  public List<Balance> balances() {
    return balances(state.openParts(), state.pledges());
  }

  private List<Balance> balances(Parts open, Parts pledges) {
    PeriodSpending current = state.current();
    Parts left = new Parts();
    (current == null ? state.sources.credit().available : state.sources.payersOf(current))
        .forEach(source -> left.add(source, source.available() - open.of(source)));
    pledges.forEach(left::add);
    return left
        .only(it -> it.isCredit() || (current != null && current.maySpend(it)))
        .sources()
        .stream()
        .filter(source -> source.isCredit() || source.kind == Source.Kind.PLAIN_GRANT)
        .map(source -> new Balance(Grant.of(source), left.of(source), pledges.of(source)))
        .toList();
  }

  /** The same, if the open span has that much work which is yet to be counted. */
  public List<Balance> balancesAfter(long work) {
    PeriodSpending current = state.current();
    if (current == null
        || work <= 0
        || work > state.roomIn(current)
        || current.debt() > 0
        || needsEachCall()) {
      return after(work).balances();
    }
    // Only the open span changes, which spares a copy of all that is spent.
    return balances(
        state.dealTo(current, current.spans.getLast().used() + work),
        state.pledges(state.holdingSpans().filter(span -> !state.isOpen(span))));
  }

  /** Whether that many credits have something left, if only for open holds. */
  public boolean hasUnspentCredits(int count) {
    long most =
        state.sources.credit().available.size()
            + state.holdingSpans().mapToLong(span -> span.parts.sources().size()).sum();
    return most >= count
        && balances().stream().filter(it -> it.grant().expiresAtMs() != null).count() >= count;
  }

  /** For a period that is not final. It has that much work which is yet to be counted. */
  public @Nullable PaidBy paidSoFar(CounterKey period, long work) {
    Wallet counted = spendingOf(period).isCurrent() ? after(work) : this;
    return new Receipts(counted.state).soFar(counted.spendingOf(period));
  }

  private Wallet after(long work) {
    PeriodSpending current = state.current();
    if (current == null || work <= 0) {
      return this;
    }
    // Its holds may have ended, and what they pledge counts as left anyway.
    Span open = current.spans.getLast();
    Wallet trial = copy();
    trial.count(
        current.key, open.number, new Usage(work, -open.held(), -open.holds()), leastNextSpan());
    return trial;
  }

  /** The credit that expired with something left, for as long as its key is remembered. */
  public List<Balance> expiredCredit() {
    return state
        .sources
        .ofKind(Source.Kind.EXPIRING_CREDIT)
        .filter(it -> it.endedByExpiry() && it.left() > 0)
        .map(source -> new Balance(Grant.of(source), source.left(), 0))
        .toList();
  }

  public Optional<Grant> findGrant(String key) {
    return state.findGrant(key).map(Grant::of);
  }

  public boolean isTakenBack(String key) {
    return state.findGrant(key).filter(Source::isTakenBack).isPresent();
  }

  /** What was neither spent nor pledged of such a grant, and what holds have given back since. */
  public long takenBack(String key) {
    return state.findGrant(key).orElseThrow().takenBack;
  }

  /** An estimate from above of the heap that it takes. */
  public long footprintBytes() {
    long bytes =
        WALLET_BYTES + (long) SOURCE_BYTES * state.sources.size() + 2 * state.sources.keyChars();
    for (PeriodSpending spending : state.periods) {
      bytes += PERIOD_BYTES + (long) SPAN_BYTES * spending.spans.size() + spending.totals.lateBytes;
      bytes += PART_BYTES * (spending.reach.sources().size() + spending.totals.parts);
    }
    return bytes;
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
    WalletCodec.write(state, pieces);
  }

  public static Wallet read(ByteReader in) {
    return read(() -> in);
  }

  public static Wallet read(Supplier<ByteReader> pieces) {
    return new Wallet(new WalletCodec(pieces).read());
  }

  WalletState state() {
    return state;
  }

  private PeriodSpending spendingOf(CounterKey period) {
    return state.findPeriod(period).orElseThrow();
  }

  private void settle() {
    new Settlement(state).run();
  }
}
