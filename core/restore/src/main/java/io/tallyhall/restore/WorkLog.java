package io.tallyhall.restore;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Labels;
import io.tallyhall.api.Op;
import io.tallyhall.api.Party;
import io.tallyhall.api.Position;
import io.tallyhall.api.RecordKey;
import io.tallyhall.api.Request;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.PastChange;
import io.tallyhall.ledger.command.Details;
import io.tallyhall.ledger.command.Hold;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.ledger.command.RestoreItem;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The callers' finished work, one line for each key, and the backup's records of those keys. */
public final class WorkLog {
  private static final Comparator<WorkLine> IN_TIME =
      Comparator.comparingLong(WorkLine::timeMs).thenComparing(WorkLine::key);

  /** A spool adds a key to a chain each time that it settles a running bill. */
  private static final int LONGEST_CHAIN = 64;

  private final UnaryOperator<String> recordKey;
  private final Map<String, List<WorkLine>> byWorkspace = new TreeMap<>();
  private final Map<Position, WorkLine> byKey = new HashMap<>();

  /** By workspace and key, the holds that billed nothing. */
  private final Map<String, Map<Position, WorkLine>> releases = new TreeMap<>();

  /** The lines of each key that has a report's. {@link #byKey} sums them up as one commit. */
  private final Map<Position, List<WorkLine>> reports = new HashMap<>();

  /** By the first half of each line's hash, which a key's additions share. */
  private final Map<Position, List<RestoreItem.OfRecord>> additions = new HashMap<>();

  /** By workspace and key. */
  private final Map<String, Map<Position, WorkLine>> refunds = new TreeMap<>();

  /** By the first half of a key's hash, the time of its latest refund in the backup. */
  private final Map<Position, Long> refundedAtMs = new HashMap<>();

  /** By workspace, the lines that contradict another. */
  private final Map<String, List<MergeReport.LeftOut>> problems = new HashMap<>();

  private final Set<Position> wanted = new HashSet<>();
  private final Map<Position, RestoreItem.OfRecord> records = new HashMap<>();

  /** By the hash of each workspace with a line, when the last work ended that has none. */
  private final Map<Long, LongAccumulator> unloggedMs = new HashMap<>();

  /** The rests of scopes whose one line has the time of the call before. */
  private final Set<Position> undatedRests = new HashSet<>();

  /**
   * @param recordKey gives the key under which the clients record a key's work once its hold ended
   */
  public WorkLog(List<WorkLine> all, UnaryOperator<String> recordKey) {
    this.recordKey = recordKey;
    List<WorkLine> lines = all.stream().filter(line -> line.op() != Op.REFUND).toList();
    all.stream().filter(line -> line.op() == Op.REFUND).forEach(this::addRefund);
    gatherReports(lines);
    for (WorkLine line : lines) {
      if (line.op() != Op.RELEASE && line.op() != Op.REPORT && !hasReports(line)) {
        byKey.merge(line.position(), line, this::join);
      }
    }
    for (WorkLine line : lines) {
      WorkLine billed = line.op() == Op.RELEASE ? byKey.get(line.position()) : null;
      // A release after a commit that was answered does nothing.
      if (line.op() == Op.RELEASE
          && (billed == null || billed.op() == Op.RECORD || billed.unanswered())) {
        releasesIn(line.workspace()).merge(line.position(), line, this::join);
        wanted.add(line.position());
      }
    }
    for (WorkLine line : byKey.values()) {
      String second = recordKey.apply(line.key());
      wanted.add(line.position());
      additions.put(halfOf(line.position()), List.of());
      wanted.add(Position.of(line.workspace(), second));
      wanted.add(Position.of(line.workspace(), recordKey.apply(second)));
      if (isLeftToASpool(line)) {
        chainOf(line).forEach(key -> wanted.add(Position.of(line.workspace(), key)));
      }
    }
    for (WorkLine line : byKey.values()) {
      byWorkspace.computeIfAbsent(line.workspace(), _ -> new ArrayList<>()).add(line);
    }
    byWorkspace.values().forEach(each -> each.sort(IN_TIME));
    byWorkspace
        .keySet()
        .forEach(
            it -> unloggedMs.put(Position.home(it).workspace(), new LongAccumulator(Math::max, 0)));
  }

  /** A log of other lines for the same workspaces, which wants the same records and has none. */
  WorkLog with(List<WorkLine> others) {
    WorkLog log = new WorkLog(others, recordKey);
    log.wanted.addAll(wanted);
    log.unloggedMs.putAll(unloggedMs);
    return log;
  }

  private void addRefund(WorkLine line) {
    refunds
        .computeIfAbsent(line.workspace(), _ -> new TreeMap<>())
        .merge(line.position(), line, this::join);
    wanted.add(line.position());
    additions.put(halfOf(line.position()), List.of());
  }

  /** A release bills nothing, whatever was reported before it. */
  private void gatherReports(List<WorkLine> lines) {
    lines.stream()
        .filter(line -> line.op() == Op.REPORT)
        .forEach(line -> reports.putIfAbsent(line.position(), new ArrayList<>()));
    if (reports.isEmpty()) {
      return;
    }
    lines.stream()
        .filter(line -> line.op() == Op.RELEASE)
        .forEach(line -> reports.remove(line.position()));
    for (WorkLine line : lines) {
      List<WorkLine> ofKey = reports.get(line.position());
      if (ofKey != null) {
        ofKey.add(line);
      }
    }
    reports.replaceAll((_, ofKey) -> oneForEachTime(ofKey));
    reports.forEach(
        (position, ofKey) -> {
          WorkLine all = ofKey.stream().reduce(this::joinTotals).orElseThrow();
          byKey.put(position, all.billing(Op.COMMIT, all.amounts(), all.timeMs()));
        });
  }

  /** In order of time, and then those with no answer. */
  private List<WorkLine> oneForEachTime(List<WorkLine> ofKey) {
    Map<WorkLine, WorkLine> merged =
        new TreeMap<>(Comparator.comparing(WorkLine::unanswered).thenComparing(IN_TIME));
    ofKey.forEach(line -> merged.merge(line, line, this::joinTotals));
    return List.copyOf(merged.values());
  }

  private WorkLine joinTotals(WorkLine one, WorkLine other) {
    return unlessInvalid(WorkLog::highest, one, other);
  }

  private static WorkLine highest(WorkLine one, WorkLine other) {
    return new WorkLine(
        one.place(),
        one.workspace(),
        one.key(),
        one.amounts().atLeast(other.amounts()),
        Math.min(one.timeMs(), other.timeMs()),
        Op.REPORT,
        true,
        one.shortfall().atLeast(other.shortfall()),
        one.unanswered() || other.unanswered(),
        partyOf(one, other),
        labelsOf(one, other));
  }

  static Position halfOf(Position position) {
    return new Position(position.workspace(), position.keyHigh(), 0);
  }

  /** Whether {@link #note} would keep no record. */
  public boolean isEmpty() {
    return wanted.isEmpty();
  }

  /** Makes {@link #note} keep the record of a logged change's key too. */
  public void want(LoggedChange change) {
    positionOf(change).ifPresent(wanted::add);
  }

  private static Optional<Position> positionOf(LoggedChange change) {
    Request.OnWorkspace request =
        switch (change) {
          case ChangeLine line -> line.request();
          case PlanLine line -> line.request();
          case WorkspaceLine line -> line.request();
          case LoggedChange.OfOverride line -> line.request();
          default -> null;
        };
    return Optional.ofNullable(request).map(PastChange::positionOf);
  }

  /** For a plan's or an override's change that has a key, unless the backup has its record. */
  Optional<RestoreItem> missingRecordOf(Request.LimitChange change, Answer answer, long timeMs) {
    var record = new KeyRecord.LimitChange(timeMs, new PastChange(change.changeId(), answer), 0);
    return Optional.ofNullable(PastChange.positionOf(change))
        .filter(position -> recordAt(position) == null)
        .map(position -> new RestoreItem.OfRecord(position, timeMs, record));
  }

  List<MergeReport.LeftOut> contradictionsIn(String workspace) {
    return problems.getOrDefault(workspace, List.of());
  }

  void contradict(WorkLine line, String reason) {
    problems
        .computeIfAbsent(line.workspace(), _ -> new ArrayList<>())
        .add(new MergeReport.LeftOut(line.workspace(), line.place(), reason));
  }

  /** False if {@link #note} would not keep it. Several threads may ask at once. */
  public boolean mayNote(RestoreItem.OfRecord stored) {
    Position position = stored.across(stored.details()).position();
    return wanted.contains(position)
        || ((stored.record() instanceof KeyRecord.Addition
                || stored.record() instanceof KeyRecord.Refund)
            && additions.containsKey(halfOf(position)));
  }

  /**
   * In place of {@link #note}, where {@link #mayNote} is false. Several threads may call at once.
   */
  public void passOver(RestoreItem.OfRecord stored) {
    LongAccumulator lastMs = unloggedMs.get(stored.position().workspace());
    if (lastMs != null && stored.record().billed() != null) {
      lastMs.accumulate(stored.endedAtMs());
    }
  }

  /** The log has every key of the backup that billed that workspace after this instant. */
  long wholeAfterMs(String workspace) {
    LongAccumulator lastMs = unloggedMs.get(Position.home(workspace).workspace());
    return lastMs == null ? Answer.NEVER : lastMs.get();
  }

  /**
   * Give it every record of the backup, before the images are merged. It keeps each by its key's
   * own position.
   */
  public void note(RestoreItem.OfRecord stored) {
    RestoreItem.OfRecord record = stored.across(stored.details());
    if (record.record() instanceof KeyRecord.Bound) {
      return;
    }
    if (wanted.contains(record.position())) {
      records.merge(record.position(), record, (a, b) -> a.endedAtMs() >= b.endedAtMs() ? a : b);
    } else if (record.record() instanceof KeyRecord.Refund refund) {
      refundedAtMs.merge(halfOf(record.position()), refund.decidedAtMs(), Math::max);
    } else if (record.record() instanceof KeyRecord.Addition) {
      additions.computeIfPresent(
          halfOf(record.position()),
          (_, known) -> {
            List<RestoreItem.OfRecord> more = known.isEmpty() ? new ArrayList<>() : known;
            more.add(record);
            return more;
          });
    }
  }

  /** The same work gives the same bytes, in whatever order and form it was logged. */
  public void encode(Consumer<byte[]> pieces) {
    for (String workspace : workspaces()) {
      List<WorkLine> lines = new ArrayList<>();
      billsOf(workspace).forEach(line -> lines.addAll(totalsOf(line)));
      lines.addAll(releasesOf(workspace));
      lines.addAll(refundsOf(workspace));
      for (WorkLine line : lines) {
        ByteWriter out = new ByteWriter().string(line.workspace()).string(line.key());
        line.amounts().write(out.varint(line.timeMs()).u8(line.op().ordinal()));
        line.shortfall().write(out);
        if (!line.party().isNone()) {
          line.party().write(out);
        }
        if (!line.labels().isEmpty()) {
          line.labels().write(out);
        }
        pieces.accept(out.bool(line.namesItsCall()).bool(line.unanswered()).toArray());
      }
    }
  }

  Set<String> workspaces() {
    Set<String> all = new TreeSet<>(byWorkspace.keySet());
    all.addAll(releases.keySet());
    all.addAll(refunds.keySet());
    return all;
  }

  /** One line for each key that billed, in order of time. */
  List<WorkLine> billsOf(String workspace) {
    return byWorkspace.getOrDefault(workspace, List.of());
  }

  /** Leaves out the workspace's lines of that life. Returns how many bills and refunds they are. */
  int forget(String workspace, PurgedLife life) {
    Predicate<WorkLine> isOfIt =
        line ->
            life.has(
                line,
                recordAt(line.position()) != null
                    || !additionsAt(line.position()).isEmpty()
                    || hasRefund(line));
    return forget(workspace, isOfIt);
  }

  /** Leaves out the lines of earlier uses of those holds' keys. Returns how many bills they are. */
  int forgetUsesBefore(String workspace, Function<Position, @Nullable Hold> holds) {
    Predicate<WorkLine> isEarlier =
        line -> {
          Hold hold = holds.apply(line.position());
          return hold != null && line.timeMs() + Work.LONGEST_HOLD_MS < hold.decidedAtMs();
        };
    return forget(workspace, isEarlier);
  }

  private int forget(String workspace, Predicate<WorkLine> isOfIt) {
    int before = billsOf(workspace).size() + refundsOf(workspace).size();
    Stream.of(billsOf(workspace), refundsOf(workspace), releasesOf(workspace))
        .filter(lines -> !lines.isEmpty())
        .forEach(lines -> lines.removeIf(isOfIt));
    return before - billsOf(workspace).size() - refundsOf(workspace).size();
  }

  /** A record from before a purge is no record, so a later line under its key is new. */
  void forgetRecords(String workspace, List<LoggedChange> changes, PurgedLife life) {
    Stream.of(billsOf(workspace), refundsOf(workspace), releasesOf(workspace))
        .flatMap(Collection::stream)
        .forEach(
            line -> {
              forgetRecord(line.position(), life);
              forgetRecord(recordPosition(line), life);
              Position half = halfOf(line.position());
              refundedAtMs.computeIfPresent(half, (_, ms) -> ms < life.endedByMs() ? null : ms);
              if (!additions.getOrDefault(half, List.of()).isEmpty()) {
                requireNonNull(additions.get(half)).removeIf(life::has);
              }
            });
    changes.forEach(change -> positionOf(change).ifPresent(it -> forgetRecord(it, life)));
  }

  private void forgetRecord(Position position, PurgedLife life) {
    records.computeIfPresent(position, (_, record) -> life.has(record) ? null : record);
  }

  Collection<WorkLine> refundsOf(String workspace) {
    return refunds.getOrDefault(workspace, Map.of()).values();
  }

  /** Whether the backup has that refund. An older one is of an earlier use of the key. */
  boolean hasRefund(WorkLine line) {
    return refundedAtMs(line) >= line.timeMs() - WorkBiller.MISDATED_MS;
  }

  /** By the backup; the least long if that has no refund of the line's key. */
  long refundedAtMs(WorkLine line) {
    return refundedAtMs.getOrDefault(halfOf(line.position()), Long.MIN_VALUE);
  }

  Collection<WorkLine> releasesOf(String workspace) {
    return releases.getOrDefault(workspace, Map.of()).values();
  }

  /** Whether the log has a report under the line's key. */
  boolean hasReports(WorkLine line) {
    return !reports.isEmpty() && reports.containsKey(line.position());
  }

  /** The lines that were logged under that key. */
  List<WorkLine> totalsOf(WorkLine line) {
    return reports.getOrDefault(line.position(), List.of(line));
  }

  /** The backup's additions to the key's latest hold, in order. */
  List<KeyRecord.Addition> additionsAt(Position key) {
    RestoreItem.OfRecord own = recordAt(key);
    long holdMs = own == null ? 0 : own.record().decidedAtMs();
    Map<Long, KeyRecord.Addition> byNumber = new TreeMap<>();
    for (RestoreItem.OfRecord each : additions.getOrDefault(halfOf(key), List.of())) {
      var added = (KeyRecord.Addition) each.record();
      if (!added.positionFor(key).equals(each.position())) {
        continue;
      } else if (own == null && added.link().holdDecidedAtMs() > holdMs) {
        holdMs = added.link().holdDecidedAtMs();
        byNumber.clear();
      }
      if (added.link().holdDecidedAtMs() == holdMs) {
        byNumber.put(added.link().number(), added);
      }
    }
    return List.copyOf(byNumber.values());
  }

  boolean isReleased(WorkLine line) {
    return releases.getOrDefault(line.workspace(), Map.of()).containsKey(line.position());
  }

  private Map<Position, WorkLine> releasesIn(String workspace) {
    return releases.computeIfAbsent(workspace, _ -> new TreeMap<>());
  }

  /**
   * Adds a release for each commit that found its hold gone. The backup may have that hold open, or
   * lack it, beside the record of its work, since ranges are copied at different times.
   */
  void releaseRecordedHolds(String workspace, LimitSet limits) {
    for (WorkLine line : billsOf(workspace)) {
      if (line.op() == Op.COMMIT && wasRecordedInstead(line, limits)) {
        releasesIn(workspace)
            .putIfAbsent(
                line.position(),
                new WorkLine(
                    line.place(),
                    workspace,
                    line.key(),
                    line.amounts(),
                    line.timeMs(),
                    Op.RELEASE));
      }
    }
  }

  /**
   * A scope keeps the record key of an unanswered commit for that work. Another log may not mark
   * such a commit, but it has a line for all work, so the same amounts without one are these.
   */
  private boolean wasRecordedInstead(WorkLine commit, LimitSet limits) {
    Position position = recordPosition(commit);
    // A caller records reported work only once its report is refused.
    boolean mayBeRefused = commit.unanswered() || hasReports(commit);
    if (hasOwnLine(position)) {
      return mayBeRefused;
    }
    KeyRecord record = billedAt(position);
    if (record == null || record.decidedAtMs() < commit.timeMs() - WorkBiller.MISDATED_MS) {
      return false;
    }
    return mayBeRefused
        || (commit.shortfall().isEmpty() && commit.amounts().equals(amountsAt(position, limits)));
  }

  /** Whether the backup has a record of the line's key, or the log has its release. */
  boolean hasEnded(WorkLine line) {
    return recordAt(line.position()) != null || isReleased(line);
  }

  /** Whether the line of its record key may be this same work, and nothing says. */
  boolean mayBeLoggedTwice(WorkLine line) {
    return !line.namesItsCall() && !hasEnded(line) && hasOwnLine(recordPosition(line));
  }

  /** Whether a line that the backup lacks is a record, and has the time of an earlier call. */
  boolean lacksItsRecordsTime(WorkLine line) {
    RestoreItem.OfRecord own = recordAt(line.position());
    return undatedRests.contains(line.position())
        || (own != null
            && own.record() instanceof KeyRecord.Unused hold
            && line.timeMs() <= hold.decidedAtMs());
  }

  /**
   * One line for each call that billed, in order of time.
   *
   * @param holds the backup's open hold there, if any, beside which a record is an old one
   */
  List<WorkLine> callsOf(
      String workspace,
      LimitSet limits,
      Function<Position, @Nullable Hold> holds,
      ReportedWork reported) {
    List<WorkLine> calls = new ArrayList<>();
    for (WorkLine line : billsOf(workspace)) {
      Hold hold = holds.apply(line.position());
      List<WorkLine> bills = reported.billsOf(line, hold);
      if (bills != null) {
        calls.addAll(bills);
        continue;
      }
      boolean open = hold != null;
      RestoreItem.OfRecord own = open ? null : recordAt(line.position());
      Amounts committed =
          own != null && own.record() instanceof KeyRecord.Committed
              ? amountsAt(line.position(), limits)
              : null;
      if (isLeftToASpool(line) && !open) {
        addAlongItsChain(line, limits, calls);
      } else if (committed != null) {
        calls.add(addRest(line, line.key(), committed, calls));
      } else if (open || !hasEnded(line) || billedAt(line.position()) != null) {
        calls.add(line);
      } else {
        // The key itself billed nothing, so a line under its record key is this same work.
        WorkLine recorded = byKey.get(recordPosition(line));
        Amounts billed = amountsAt(recordPosition(line), limits);
        if (recorded != null) {
          addRest(line, recorded.key(), billed == null ? recorded.amounts() : billed, calls);
        } else if (billed != null) {
          calls.add(addRest(line, recordKey.apply(line.key()), billed, calls));
        } else {
          calls.add(line);
        }
      }
    }
    for (WorkLine refund : refundsOf(workspace)) {
      if (!hasOwnLine(refund.position())) {
        calls.addAll(reported.billsBefore(refund, holds.apply(refund.position())));
      }
    }
    calls.sort(IN_TIME);
    return calls;
  }

  /**
   * A scope whose work goes on after its settlement records the rest under the next record key. If
   * the line is of the whole work, this adds that call. Returns the line without it.
   */
  private WorkLine addRest(WorkLine whole, String settledKey, Amounts settled, List<WorkLine> to) {
    String restKey = recordKey.apply(settledKey);
    Map<String, Long> first = whole.amounts().toMap();
    Map<String, Long> rest = whole.amounts().toMap();
    first.replaceAll((meter, amount) -> Math.min(amount, settled.get(meter)));
    rest.replaceAll((meter, amount) -> amount - settled.get(meter));
    rest.values().removeIf(amount -> amount <= 0);
    if (whole.op() != Op.RECORD || rest.isEmpty()) {
      return whole;
    } else if (!hasOwnLine(Position.of(whole.workspace(), restKey))) {
      to.add(whole.as(restKey, Amounts.of(rest)));
      if (whole.timeMs() <= timeOf(Position.of(whole.workspace(), settledKey))) {
        undatedRests.add(to.getLast().position());
      }
    }
    return whole.as(whole.key(), Amounts.of(first));
  }

  /** Such a line has all of an unchecked scope's work, of which a spool may have billed some. */
  private static boolean isLeftToASpool(WorkLine line) {
    return line.op() == Op.RECORD && line.unanswered() && line.key().startsWith(RecordKey.PREFIX);
  }

  private List<String> chainOf(WorkLine line) {
    return Stream.iterate(line.key(), recordKey).limit(LONGEST_CHAIN).toList();
  }

  /** As a spool does: a key that has other amounts passes the rest on to its own record key. */
  private void addAlongItsChain(WorkLine whole, LimitSet limits, List<WorkLine> to) {
    Amounts rest = whole.amounts();
    for (String key : chainOf(whole)) {
      Position position = Position.of(whole.workspace(), key);
      Amounts billed = amountsAt(position, limits);
      WorkLine own = key.equals(whole.key()) ? null : byKey.get(position);
      if (billed == null && own == null) {
        to.add(key.equals(whole.key()) ? whole : whole.as(key, rest));
        return;
      } else if (own == null) {
        to.add(whole.as(key, requireNonNull(billed)));
      }
      rest = rest.beyond(billed == null ? requireNonNull(own).amounts() : billed).withoutZeros();
      if (rest.isEmpty()) {
        return;
      }
    }
    contradict(
        whole,
        "the backup has over %d bills of it, so its rest is unknown".formatted(LONGEST_CHAIN));
  }

  /** Of a call that the backup or the log has. */
  private long timeOf(Position call) {
    KeyRecord billed = billedAt(call);
    return billed == null ? requireNonNull(byKey.get(call)).timeMs() : billed.decidedAtMs();
  }

  private @Nullable Amounts amountsAt(Position position, LimitSet limits) {
    if (!(billedAt(position) instanceof KeyRecord.Work reported)) {
      return null;
    }
    Cost cost = reported.asked();
    return limits.hasMetersOf(cost) ? limits.amountsOf(cost) : null;
  }

  private boolean hasOwnLine(Position position) {
    return byKey.containsKey(position);
  }

  /**
   * The backup's record of the line's work, if it has billed it.
   *
   * @param isOpen whether its key is an open hold, beside which a record is from an earlier use
   */
  @Nullable KeyRecord billedAs(WorkLine line, boolean isOpen) {
    boolean ended = !isOpen && hasEnded(line);
    KeyRecord own = ended ? billedAt(line.position()) : null;
    // A line that names its call, or has another beside it, says that the key itself billed.
    boolean mayBeRecorded = ended || (line.op() == Op.RECORD && !hasOwnLine(recordPosition(line)));
    return own == null && mayBeRecorded ? billedAt(recordPosition(line)) : own;
  }

  /** The backup's record there, if it billed work. */
  private @Nullable KeyRecord billedAt(Position position) {
    RestoreItem.OfRecord found = recordAt(position);
    KeyRecord record = found == null ? null : found.record();
    return record instanceof KeyRecord.Charged || record instanceof KeyRecord.Work ? record : null;
  }

  /** The parties of the lines, and of the records of their keys. */
  Stream<Party> partiesOf(String workspace) {
    return Stream.concat(billsOf(workspace).stream(), refundsOf(workspace).stream())
        .map(line -> Details.partyOf(detailsOf(line, null)));
  }

  /** The backup's word on a key counts before its line's. */
  @Nullable Details detailsOf(WorkLine line, @Nullable Hold open) {
    RestoreItem.OfRecord own = recordAt(line.position());
    if (open != null) {
      return open.details();
    }
    return own == null || own.record() instanceof KeyRecord.Voided
        ? line.detailsAt(line.position())
        : own.details();
  }

  String recordKeyOf(WorkLine line) {
    return recordKey.apply(line.key());
  }

  Position recordPosition(WorkLine line) {
    return Position.of(line.workspace(), recordKeyOf(line));
  }

  RestoreItem.@Nullable OfRecord recordAt(Position position) {
    return records.get(position);
  }

  /** A key may be logged again by a resend, or once for each meter. An answer overrules. */
  private WorkLine join(WorkLine one, WorkLine other) {
    if (!other.party().isNone() && !partyOf(one, other).equals(other.party())) {
      contradict(
          other,
          "the key has %s here, and %s at %s".formatted(other.party(), one.party(), one.place()));
    }
    if (one.unanswered() != other.unanswered()) {
      return one.unanswered() ? other : one;
    }
    return unlessInvalid(this::sum, one, other);
  }

  private WorkLine sum(WorkLine one, WorkLine other) {
    return new WorkLine(
        one.place(),
        one.workspace(),
        one.key(),
        join(one, other, WorkLine::amounts, ""),
        Math.min(one.timeMs(), other.timeMs()),
        one.op().compareTo(other.op()) <= 0 ? one.op() : other.op(),
        one.namesItsCall() || other.namesItsCall(),
        join(one, other, WorkLine::shortfall, "a shortfall of "),
        one.unanswered(),
        partyOf(one, other),
        labelsOf(one, other));
  }

  /** Two sound lines may make no sound one, as a charge and a record with a shortfall do not. */
  private WorkLine unlessInvalid(BinaryOperator<WorkLine> joining, WorkLine one, WorkLine other) {
    try {
      return joining.apply(one, other);
    } catch (InvalidRequestException e) {
      contradict(
          other, "it cannot be one call with %s, since %s".formatted(one.place(), e.getMessage()));
      return one;
    }
  }

  private static Labels labelsOf(WorkLine one, WorkLine other) {
    return one.labels().isEmpty() ? other.labels() : one.labels();
  }

  private static Party partyOf(WorkLine one, WorkLine other) {
    return one.party().isNone() ? other.party() : one.party();
  }

  private Amounts join(
      WorkLine one, WorkLine other, Function<WorkLine, Amounts> field, String what) {
    Map<String, Long> amounts = field.apply(one).toMap();
    field
        .apply(other)
        .toMap()
        .forEach(
            (meter, amount) -> {
              long before = amounts.getOrDefault(meter, amount);
              amounts.put(meter, Math.max(before, amount));
              // Work that waits for its call can still grow.
              if (before != amount && !one.unanswered()) {
                contradict(
                    other,
                    "the key has %s%d %s here, and %d at %s, of which the greater is taken; keep the line with its total"
                        .formatted(what, amount, meter, before, one.place()));
              }
            });
    return amounts.isEmpty() ? Amounts.NONE : Amounts.of(amounts);
  }
}
