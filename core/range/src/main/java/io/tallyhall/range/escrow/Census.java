package io.tallyhall.range.escrow;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.BudgetCounters;
import io.tallyhall.ledger.budget.Proof;
import io.tallyhall.ledger.budget.Units;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sums over holders that tile a workspace, each read linearizably, though not at one instant.
 *
 * @param id consecutive for one leader of home, from a random start
 * @param earliestMs the least logged time among the holders
 * @param latestMs the greatest
 */
public record Census(
    long id, long planVersion, long earliestMs, long latestMs, List<Total> totals) {
  static final Census NONE = new Census(0, 0, 0, 0, List.of());

  private static final long MAX_CENSUSES_APART = 1 << 20;

  /** One budget over the whole workspace. */
  public record Total(Budget budget, long cap, BudgetCounters sum) {
    /** A sum over several instants can count a released hold beside its successor. */
    public long held() {
      return Math.min(sum.held(), cap - sum.used());
    }

    public long remaining() {
      return cap - sum.used() - held();
    }
  }

  /** The census of a workspace that lies inside one range. */
  public static Census local(Account account, List<Budget> budgets, long timeMs) {
    List<Total> totals = new ArrayList<>();
    for (Budget budget : budgets) {
      Allotment allotment = account.peek(budget);
      totals.add(new Total(budget, allotment.pool().cap(), allotment.counters()));
    }
    return new Census(0, account.plan().version(), timeMs, timeMs, totals);
  }

  public @Nullable Total total(Budget budget) {
    for (Total total : totals) {
      if (total.budget().equals(budget)) {
        return total;
      }
    }
    return null;
  }

  /** Whether this census may be the {@code first} in {@code later.prove(first)}. */
  boolean leadsTo(Census later) {
    boolean sameLeader = later.id >= id && later.id - id < MAX_CENSUSES_APART;
    return sameLeader && later.totals.stream().allMatch(each -> total(each.budget()) != null);
  }

  /**
   * The most that can fit for a request. Usage never falls, so any census bounds that. With {@code
   * first}, a census that began after the request arrived, holds count too: all those open then,
   * and all that was admitted since.
   */
  Proof prove(Census first) {
    List<Units> rooms = new ArrayList<>(totals.size());
    for (Total latest : totals) {
      long room = latest.cap() - latest.sum().used();
      Total then = first.total(latest.budget());
      if (then != null) {
        room = Math.min(room, latest.cap() - latest.sum().admitted() + then.sum().freed());
      }
      rooms.add(new Units(latest.budget(), Math.max(0, room)));
    }
    return new Proof(planVersion, rooms);
  }

  void write(ByteWriter out) {
    out.fixed64(id)
        .varint(planVersion)
        .varint(earliestMs)
        .varint(latestMs)
        .list(
            totals,
            (total, to) -> {
              total.budget().write(to);
              total.sum().write(to.varint(total.cap()));
            });
  }

  static Census read(ByteReader in) {
    return new Census(
        in.fixed64(),
        in.varint(),
        in.varint(),
        in.varint(),
        in.list(from -> new Total(Budget.read(from), from.varint(), BudgetCounters.read(from))));
  }
}
