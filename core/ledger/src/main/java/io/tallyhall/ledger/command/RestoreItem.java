package io.tallyhall.ledger.command;

import io.tallyhall.api.Alert;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.Position;
import io.tallyhall.api.PurgedSpan;
import io.tallyhall.api.Rules;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.AccountCodec;
import io.tallyhall.ledger.budget.Alerts;
import io.tallyhall.ledger.budget.BudgetCounters;
import io.tallyhall.ledger.budget.PastChange;
import io.tallyhall.ledger.budget.Pool;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.subjects.SubjectRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One piece of state that a restore loads. Loading it again changes nothing. */
public sealed interface RestoreItem {
  /** It goes to the range that owns this. */
  Position position();

  /**
   * The binding that leads to it, if it needs one. A backup may lack that, since its ranges are
   * copied at different times.
   */
  default @Nullable OfRecord binding() {
    return null;
  }

  /**
   * Some of the bytes of a workspace's whole account, which may be larger than a log entry. From
   * cluster format 7.
   *
   * @param number from 0
   */
  record OfAccountPiece(
      Position position, String workspace, int number, boolean isLast, byte[] bytes)
      implements RestoreItem {
    private static final int MOST_BYTES = 128 << 10;

    public OfAccountPiece {
      Rules.checkWorkspace(workspace);
      require(position.workspace() == Position.home(workspace).workspace());
    }

    public static List<OfAccountPiece> cut(Account whole) {
      ByteWriter out = new ByteWriter();
      AccountCodec.write(whole, () -> out);
      List<OfAccountPiece> pieces = new ArrayList<>();
      for (int from = 0; from < out.size(); from += MOST_BYTES) {
        int to = Math.min(out.size(), from + MOST_BYTES);
        pieces.add(
            new OfAccountPiece(
                whole.first(),
                whole.name(),
                pieces.size(),
                to == out.size(),
                Arrays.copyOfRange(out.array(), from, to)));
      }
      return pieces;
    }

    /** For a range that begins inside the workspace. */
    public OfAccountPiece forHolder(Position holder) {
      return new OfAccountPiece(holder, workspace, number, isLast, bytes);
    }

    public void writeFields(ByteWriter out) {
      position.write(out);
      out.string(workspace).varint(number).bool(isLast).bytes(bytes);
    }

    public static OfAccountPiece readFields(ByteReader in) {
      return new OfAccountPiece(
          Position.read(in), in.string(), in.upTo(Integer.MAX_VALUE - 1), in.bool(), in.bytes());
    }
  }

  /** An unsent alert of a subject or member. From cluster format 8. */
  record OfPartyAlert(Alert alert) implements RestoreItem {
    public OfPartyAlert {
      require(!alert.party().isNone());
    }

    @Override
    public Position position() {
      return alert.id();
    }
  }

  /** From cluster format 7. */
  record OfPurgedPeriods(Position position, PurgedSpan span) implements RestoreItem {}

  /** A workspace's limits. Only older logs have this, and its periods, debts and alerts. */
  record OfAccount(Position position, String workspace, LimitSet limitSet, List<PastChange> changes)
      implements RestoreItem {
    public OfAccount {
      Rules.checkWorkspace(workspace);
      require(
          position.workspace() == Position.home(workspace).workspace() && limitSet.version() > 0);
      for (int id = 0; id < limitSet.limits().size(); id++) {
        Limit limit = limitSet.limit(id);
        require(limit.id() == id && limit.meter() == limitSet.indexOf(limit.spec().meter()));
        require(isAmount(limit.size()));
      }
    }
  }

  /** One period's totals over all holders, for home. A repeat may bring more of its grants. */
  record OfPeriod(String workspace, int limit, Period period, Pool pool, BudgetCounters counters)
      implements RestoreItem {
    public OfPeriod {
      require(period.startMs() < period.endMs() && isAmount(pool.capOncePaid()));
      require(pool.owed() == 0 || (pool.falls() && !pool.isBeingCut() && counters.free() == 0));
      require(isAmount(pool.size()) && isAmount(pool.cap()) && isAmount(counters.free()));
      require(isAmount(counters.used()) && isAmount(counters.held()));
      // Holds take nothing of a soft limit.
      long beside = pool.cap() - counters.free() - counters.used();
      require(beside == counters.held() || beside == 0);
    }

    @Override
    public Position position() {
      return Position.home(workspace);
    }
  }

  /**
   * A loaded period that has open holds beside overage or a falling cut, for each range of its
   * workspace. What those holds free must go to home. From cluster format 5.
   */
  record OfDebt(Position position, String workspace, int limit, Period period)
      implements RestoreItem {
    public OfDebt {
      require(period.startMs() < period.endMs());
    }
  }

  /** An open hold, which its periods' totals count already. */
  record OfHold(String workspace, Hold hold) implements RestoreItem {
    @Override
    public Position position() {
      return hold.position();
    }

    @Override
    public @Nullable OfRecord binding() {
      return bindingOf(position(), hold.details(), hold.expiresAtMs());
    }
  }

  record OfRecord(Position position, long endedAtMs, KeyRecord record, @Nullable Details details)
      implements RestoreItem {
    public OfRecord(Position position, long endedAtMs, KeyRecord record) {
      this(position, endedAtMs, record, null);
    }

    /** From its bytes in the store. */
    public static OfRecord of(Position position, long endedAtMs, ByteReader payload) {
      Details details = Details.ofRecord(payload);
      return new OfRecord(position, endedAtMs, KeyRecord.read(endedAtMs, payload), details);
    }

    public OfRecord {
      require(endedAtMs >= 0);
    }

    @Override
    public @Nullable OfRecord binding() {
      return record.positionFor(position).equals(position)
          ? bindingOf(position, details, endedAtMs)
          : null;
    }

    /** As it would lie at its key's own position, or from there back again. */
    public OfRecord across(@Nullable Details keys) {
      Position key = record.keyFrom(position);
      return keys == null
          ? this
          : new OfRecord(record.positionFor(Details.across(keys, key)), endedAtMs, record, keys);
    }
  }

  /** A subject's or member's row. It may come before its workspace's account. */
  record OfSubject(String workspace, SubjectRow row, long dueMs) implements RestoreItem {
    @Override
    public Position position() {
      return row.position();
    }
  }

  /** Some of a workspace's itemised usage, summed over all holders, for home. */
  record OfHistory(String workspace, List<LabelTotals.Cell> cells) implements RestoreItem {
    @Override
    public Position position() {
      return Position.home(workspace);
    }
  }

  /**
   * One of the cluster's plans.
   *
   * @param stored null if all have been deleted
   * @param lastNumber the newest version or run of any plan
   */
  record OfPlan(@Nullable StoredPlan stored, long lastNumber) implements RestoreItem {
    @Override
    public Position position() {
      return PlanChange.POSITION;
    }

    public void writeFields(ByteWriter out) {
      out.optional(stored, StoredPlan::write).varint(lastNumber);
    }

    public static OfPlan readFields(ByteReader in) {
      return new OfPlan(in.optional(StoredPlan::read), in.varint());
    }
  }

  /** Some of a workspace's alerts, for home. */
  record OfAlerts(String workspace, Alerts alerts) implements RestoreItem {
    @Override
    public Position position() {
      return Position.home(workspace);
    }
  }

  /** For each range that has some of those positions. */
  record OfLostKeys(LostKeys keys) implements RestoreItem {
    @Override
    public Position position() {
      return keys.bounds().first();
    }
  }

  /** The order is part of the disk format. */
  enum Kind {
    ACCOUNT,
    PERIOD,
    HOLD,
    RECORD,
    LOST_KEYS,
    DEBT,
    HISTORY,
    SUBJECT,
    PLAN,
    ALERTS,
    ACCOUNT_PIECE,
    PURGED_PERIODS,
    PARTY_ALERT
  }

  default void write(ByteWriter out) {
    switch (this) {
      case OfAccount item -> {
        item.position.write(out.u8(Kind.ACCOUNT.ordinal()));
        item.limitSet.write(out.string(item.workspace));
        out.list(item.changes, PastChange::write);
      }
      case OfPeriod item -> {
        item.period.write(out.u8(Kind.PERIOD.ordinal()).string(item.workspace).varint(item.limit));
        item.pool.write(out);
        item.counters.write(out);
      }
      case OfDebt item -> {
        item.position.write(out.u8(Kind.DEBT.ordinal()));
        item.period.write(out.string(item.workspace).varint(item.limit));
      }
      case OfHistory item ->
          out.u8(Kind.HISTORY.ordinal())
              .string(item.workspace)
              .list(item.cells, LabelTotals.Cell::write);
      case OfHold item -> item.hold.write(out.u8(Kind.HOLD.ordinal()).string(item.workspace));
      case OfRecord item -> {
        item.position.write(out.u8(Kind.RECORD.ordinal()));
        item.record.write(item.endedAtMs, item.details, out.varint(item.endedAtMs));
      }
      case OfSubject item -> {
        item.row.write(out.u8(Kind.SUBJECT.ordinal()).string(item.workspace));
        out.varint(item.dueMs);
      }
      case OfAccountPiece item -> item.writeFields(out.u8(Kind.ACCOUNT_PIECE.ordinal()));
      case OfPlan item -> item.writeFields(out.u8(Kind.PLAN.ordinal()));
      case OfAlerts item -> {
        out.u8(Kind.ALERTS.ordinal()).string(item.workspace);
        item.alerts.write(() -> out);
      }
      case OfPurgedPeriods item -> {
        item.position.write(out.u8(Kind.PURGED_PERIODS.ordinal()));
        item.span.write(out);
      }
      case OfPartyAlert item -> item.alert.write(out.u8(Kind.PARTY_ALERT.ordinal()));
      case OfLostKeys item -> item.keys.write(out.u8(Kind.LOST_KEYS.ordinal()));
    }
  }

  static RestoreItem read(ByteReader in) {
    return switch (in.oneOf(Kind.values())) {
      case ACCOUNT ->
          new OfAccount(
              Position.read(in), in.string(), LimitSet.read(in), in.list(PastChange::read));
      case PERIOD ->
          new OfPeriod(
              in.string(),
              in.upTo(LimitSet.MAX_LIMITS_EVER),
              Period.read(in),
              Pool.read(in),
              BudgetCounters.read(in));
      case DEBT ->
          new OfDebt(
              Position.read(in), in.string(), in.upTo(LimitSet.MAX_LIMITS_EVER), Period.read(in));
      case HISTORY -> new OfHistory(in.string(), in.list(LabelTotals.Cell::read));
      case HOLD -> new OfHold(in.string(), Hold.read(in));
      case RECORD -> OfRecord.of(Position.read(in), in.varint(), in);
      case SUBJECT -> new OfSubject(in.string(), SubjectRow.read(in), in.varint());
      case ACCOUNT_PIECE -> OfAccountPiece.readFields(in);
      case PLAN -> OfPlan.readFields(in);
      case ALERTS -> new OfAlerts(in.string(), Alerts.read(() -> in));
      case PURGED_PERIODS -> new OfPurgedPeriods(Position.read(in), PurgedSpan.read(in));
      case PARTY_ALERT -> new OfPartyAlert(Alert.read(in));
      case LOST_KEYS -> new OfLostKeys(LostKeys.read(in));
    };
  }

  private static @Nullable OfRecord bindingOf(
      Position decision, @Nullable Details details, long sinceMs) {
    return details == null || details.offset() == 0
        ? null
        : new OfRecord(
            Details.across(details, decision),
            sinceMs,
            new KeyRecord.Bound(sinceMs, details.offset()));
  }

  private static boolean isAmount(long value) {
    return value >= 0 && value <= Rules.MAX_AMOUNT;
  }

  private static void require(boolean condition) {
    if (!condition) {
      throw new MalformedException("an item of a restore contradicts itself");
    }
  }
}
