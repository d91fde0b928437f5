package io.tallyhall.ledger.command;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.HolderName;
import io.tallyhall.ledger.budget.Overruns;
import io.tallyhall.ledger.budget.Proof;
import io.tallyhall.ledger.budget.Units;
import io.tallyhall.ledger.budget.Use;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.claims.DenialGrounds;
import io.tallyhall.ledger.claims.Verdict;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One step of a log entry. The leader has already looked its key up. Each family has a codec of its
 * own, which {@link CommandCodec} chooses.
 */
public sealed interface Command {
  /** A command about one key, turned down if a split has taken the position away. */
  sealed interface OnKey extends Command {
    Position position();
  }

  /** A command about an open hold. If that has run out, it expires instead. */
  sealed interface OnHold extends OnKey {}

  /** A command that needs budget, which a holder may have to claim or prove absent. */
  sealed interface Spending extends OnKey {
    Spending with(Proof proof);
  }

  /** A command under a new key, which the limits now on its meters apply to. */
  sealed interface OnNewKey extends Spending {
    /** With the position's workspace hash, names the account. */
    int rank();

    Cost cost();

    @Nullable Details details();

    default Use use() {
      if (this instanceof Admit admit) {
        return admit.ttlMs == 0 ? Use.CHARGE : Use.HOLD;
      }
      return Use.RECORD;
    }
  }

  /**
   * A charge, or with a {@code ttlMs} a reservation; only that has a {@code key} and an {@code
   * owner}.
   */
  record Admit(
      Position position,
      int rank,
      Cost cost,
      long ttlMs,
      byte[] key,
      String owner,
      Proof proof,
      @Nullable Details details)
      implements OnNewKey {
    public Admit(
        Position position, int rank, Cost cost, long ttlMs, byte[] key, String owner, Proof proof) {
      this(position, rank, cost, ttlMs, key, owner, proof, null);
    }

    @Override
    public Admit with(Proof newProof) {
      return new Admit(position, rank, cost, ttlMs, key, owner, newProof, details);
    }
  }

  /**
   * Work that was done with no hold.
   *
   * @param link null for a record; else the work was reported after the key's hold had ended
   */
  record RecordWork(
      Position position,
      int rank,
      Cost cost,
      Proof proof,
      EndedHold.@Nullable Link link,
      @Nullable Details details)
      implements OnNewKey {
    public RecordWork(
        Position position, int rank, Cost cost, Proof proof, EndedHold.@Nullable Link link) {
      this(position, rank, cost, proof, link, null);
    }

    @Override
    public RecordWork with(Proof newProof) {
      return new RecordWork(position, rank, cost, newProof, link, details);
    }

    /** A key's first report is stored even if it adds nothing, and then meets no limit. */
    public boolean onlyNotesAReport() {
      return link != null && cost.isZero();
    }

    /** If all of it fits. */
    public KeyRecord.Work record(long timeMs) {
      return link == null
          ? new KeyRecord.Recorded(timeMs, cost, Fit.of(cost))
          : new KeyRecord.Addition(timeMs, link, cost, Fit.of(cost));
    }
  }

  /**
   * @param keptOpen whether the commit came before its hold expired, however long it then waited
   */
  record Commit(Position position, Cost asked, boolean keptOpen, Proof proof, Form form)
      implements Spending, OnHold {
    public enum Form {
      PLAIN,
      /** Every limit takes only what fits the tightest, and has no overage. */
      VERSION_1,
      FINAL_REPORT
    }

    public Commit(Position position, Cost asked, boolean keptOpen, Proof proof) {
      this(position, asked, keptOpen, proof, Form.PLAIN);
    }

    @Override
    public Commit with(Proof newProof) {
      return new Commit(position, asked, keptOpen, newProof, form);
    }
  }

  /** Stores the totals with the hold, and extends it. */
  record Report(Position position, Cost totals, long ttlMs) implements OnHold {}

  /**
   * Raises what a hold with a report holds to {@code size}, on all of its meters or none. {@code
   * call} is its number, from cluster format 9, or else 0.
   */
  record Grow(Position position, Cost size, long call, Proof proof) implements Spending, OnHold {
    @Override
    public Grow with(Proof newProof) {
      return new Grow(position, size, call, newProof);
    }
  }

  record Release(Position position) implements OnHold {}

  /** Moves the expiry to {@code ttlMs} after the entry's time, if that is later. */
  record Extend(Position position, long ttlMs) implements OnHold {}

  /** Likewise to that instant, so a repeat changes nothing. From cluster format 6. */
  record ExtendUntil(Position position, long untilMs) implements OnHold {}

  /**
   * A {@link Report} or extension with a call number. From cluster format 7.
   *
   * @param fromMs the leader's time that the call has read, or 0
   * @param totals null for an extension
   */
  record Renew(Position position, long call, long fromMs, long ttlMs, @Nullable Cost totals)
      implements OnHold {}

  /** Expires the hold if it is due, and tells how it stands. */
  record Review(Position position) implements OnHold {}

  /** Closes an unseen key, because its original may still be on its way. */
  record Close(Position position, @Nullable Details details) implements OnKey {
    public Close(Position position) {
      this(position, null);
    }
  }

  /**
   * Refunds work of a key on those limits, always as a claim. The leader has checked it against the
   * key's records.
   */
  record Refund(
      Position position,
      int rank,
      Claim.Refund work,
      boolean whole,
      boolean isNamedByItsKey,
      List<Integer> limits,
      @Nullable Details details)
      implements OnKey {}

  /** Keeps the rows of subjects and the bindings of their keys. */
  sealed interface OfSubjects extends Command permits SubjectCommand {}

  /** Counts a split workspace again after a possible loss. */
  sealed interface OfRecounts extends Command permits RecountCommand {}

  /** Brings the range to format 3, under which overage is a debt. A repeat changes nothing. */
  record Upgrade() implements Command {}

  /**
   * One step of a restore, turned down unless the range has exactly these bounds.
   *
   * @param timeMs the backup's newest, which the range's time must not be behind
   */
  record Restore(Bounds bounds, long backup, long timeMs, Step step, List<RestoreItem> items)
      implements Command {
    /** The order is part of the disk format. */
    public enum Step {
      /** Changes nothing, and is refused if {@code BEGIN} would be. */
      CHECK,
      BEGIN,
      /** Undoes {@code BEGIN}, if no account has been loaded. */
      CANCEL,
      LOAD,
      FINISH,
      /** An empty range takes no restore from then on. From cluster format 7. */
      RULE_OUT
    }

    /** No restore is under way then, so any id will do. */
    public static Restore ruledOutIn(Bounds bounds) {
      return new Restore(bounds, -1, 0, Step.RULE_OUT, List.of());
    }

    public Restore {
      if (backup == 0 || !items.stream().allMatch(item -> bounds.contains(item.position()))) {
        throw new MalformedException("a restore needs an id, and items within its bounds");
      }
    }

    public void write(ByteWriter out) {
      bounds.write(out);
      out.fixed64(backup).varint(timeMs).u8(step.ordinal()).list(items, RestoreItem::write);
    }

    public static Restore read(ByteReader in) {
      return new Restore(
          Bounds.read(in),
          in.fixed64(),
          in.varint(),
          in.oneOf(Step.values()),
          in.list(RestoreItem::read));
    }
  }

  /**
   * Applies the command, and makes a claim of it if it comes out {@code SHORT}.
   *
   * @param grounds for home, which judges its own claim at once
   */
  record MayClaim(OnKey command, DenialGrounds grounds) implements OnKey {
    @Override
    public Position position() {
      return command.position();
    }
  }

  /** A command about a workspace; {@code home} is its first position. */
  sealed interface OnAccount extends Command {
    String workspace();

    Position home();
  }

  /** Changes a workspace's limits, or opens a period of one. */
  sealed interface OnLimits extends OnAccount {}

  /** Changes a whole workspace, its credit or its alerts, or the plans. */
  sealed interface OfPlans extends OnAccount
      permits WorkspaceCommand,
          BookCommand,
          PurgeCommand,
          RefuseWaitingChange,
          AlertCommand,
          CreditCommand,
          WalletCommand,
          PlanCommand {
    void write(ByteWriter out);
  }

  /** Moves budget or judges claims between the ranges of a split workspace. */
  sealed interface OfEscrow extends OnAccount {}

  /**
   * A {@link Request.PutLimit}, {@link Request.DeleteLimit} or {@link Request.Grant}.
   *
   * @param period a PUT's current period; null if its leader does not know the time zone
   * @param periodsSpec what its leader took a PUT to mean that leaves fields out
   * @param version1 whether it is a PUT or DELETE of version 1, under which a raise could lower the
   *     cap, and the account remembered even a refusal
   */
  record Change(
      Position home,
      Request.OnWorkspace request,
      @Nullable Period period,
      @Nullable LimitSpec periodsSpec,
      boolean version1)
      implements OnLimits {

    public Change(
        Position home, Request.OnWorkspace request, @Nullable Period period, boolean version1) {
      this(home, request, period, null, version1);
    }

    public Change(Position home, Request.OnWorkspace request) {
      this(home, request, null, false);
    }

    @Override
    public String workspace() {
      return request.workspace();
    }
  }

  /**
   * Stores one of a limit's periods. Home's leader works it out, and the holders copy home's.
   *
   * @param keptAtHomeFromMs a holder keeps the periods since then, from cluster format 7
   */
  record Open(Position home, String workspace, int limit, Period period, long keptAtHomeFromMs)
      implements OnLimits {

    public Open(Position home, String workspace, int limit, Period period) {
      this(home, workspace, limit, period, Answer.NEVER);
    }
  }

  /** A holder takes on home's limit set. */
  record Adopt(Position home, String workspace, LimitSet limitSet) implements OnLimits {}

  /** Home notes that every holder obeys that version, and has returned what its cuts wanted. */
  record Settle(Position home, String workspace, long limitSetVersion) implements OnLimits {}

  /**
   * Home begins a budget's next round. Any other holder takes home's round and its total {@code
   * given}.
   */
  record Round(Position home, String workspace, Budget budget, long round, BigInteger given)
      implements OfEscrow {}

  /**
   * Home judges a holder's claims from number {@code first} on, and forgets verdicts before {@code
   * copied}.
   */
  record Judge(
      Position home,
      String workspace,
      HolderName holder,
      long copied,
      long first,
      List<Claim> claims,
      DenialGrounds grounds)
      implements OfEscrow {}

  /** A holder applies the verdicts on its oldest claims, which begin at number {@code first}. */
  record Copy(Position home, String workspace, long first, List<Verdict> verdicts)
      implements OfEscrow {}

  /** Home learns from a census that the holders' overage comes to at least {@code overage}. */
  record Owe(Position home, String workspace, Units overage) implements OfEscrow {}

  /** Sets what cluster format 7 kept room for. This release only logs that there is none. */
  record Expect(Position home, String workspace, Overruns overruns) implements OfEscrow {}

  /** The debit of a transfer: up to {@code units}, as far as they are free. */
  record Give(Position home, String workspace, HolderName peer, Units units) implements OfEscrow {}

  /** The credit of a transfer: {@code total} is all that the peer has ever given. */
  record Receive(Position home, String workspace, HolderName peer, Budget budget, BigInteger total)
      implements OfEscrow {}
}
