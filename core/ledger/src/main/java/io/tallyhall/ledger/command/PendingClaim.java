package io.tallyhall.ledger.command;

import io.tallyhall.api.HoldState;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.claims.Ask;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.claims.Verdict;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.LimitSet;
import org.jspecify.annotations.Nullable;

/**
 * A command that waits for home's verdict. Nothing else may touch its key meanwhile.
 *
 * @param wanted the key's state if all of the claim is granted
 * @param madeAtMs the time under which its record is stored, or {@link #AT_ITS_COPY}
 */
public record PendingClaim(
    Position position, Claim claim, KeyState wanted, @Nullable Details details, long madeAtMs)
    implements Outcome {
  static final long AT_ITS_COPY = Long.MAX_VALUE;

  /** A claim on a hold has the hold's time, and not its own. */
  public PendingClaim(Position position, Claim claim, KeyState wanted, @Nullable Details details) {
    this(position, claim, wanted, details, claim.kind().isOnHold() ? AT_ITS_COPY : claim.timeMs());
  }

  public static PendingClaim of(Account account, Command.OnNewKey command, long timeMs) {
    Cost cost = command.cost();
    Ask ask = Ask.of(account, command.use(), cost, timeMs);
    Position position = command.position();
    if (!(command instanceof Command.Admit admit)) {
      return new PendingClaim(
          position,
          ask.toClaim(account, 0),
          ((Command.RecordWork) command).record(timeMs),
          command.details());
    }
    long expiresAtMs = admit.ttlMs() == 0 ? 0 : timeMs + admit.ttlMs();
    Claim claim = ask.toClaim(account, expiresAtMs);
    return new PendingClaim(
        position,
        claim,
        expiresAtMs == 0
            ? new KeyRecord.Charged(timeMs, cost)
            : new Hold(
                position,
                admit.rank(),
                admit.key(),
                admit.owner(),
                cost,
                ask.limits(),
                claim.periods(),
                timeMs,
                expiresAtMs,
                null,
                admit.details()),
        admit.details());
  }

  public static PendingClaim ofGrowth(Account account, Hold hold, Cost size) {
    return new PendingClaim(
        hold.position(),
        hold.terms().askToGrow(size).toClaim(account, hold.expiresAtMs()),
        hold.grownTo(size),
        hold.details());
  }

  /** For a command that ends the hold, or finds it expired. */
  public static PendingClaim of(
      Account account, HoldTerms hold, Command.OnKey command, long timeMs, long endsAtMs) {
    boolean due = hold.expiresAtMs() <= timeMs;
    KeyRecord wanted =
        command instanceof Command.Commit commit && (commit.keptOpen() || !due)
            ? hold.committed(commit.asked(), commit.form())
            : hold.unused(due ? HoldState.EXPIRED : HoldState.RELEASED);
    Cost asked = wanted instanceof KeyRecord.Committed committed ? committed.asked() : null;
    return new PendingClaim(
        hold.position(),
        hold.askToEnd(asked).endingAt(endsAtMs).toClaim(account, 0),
        wanted,
        hold.details(),
        isRow(wanted, hold.details()) ? timeMs : AT_ITS_COPY);
  }

  /** Whether the feed gives a row for that state. */
  public static boolean isRow(KeyState state, @Nullable Details details) {
    return Details.itemOf(details) != null
        && state instanceof KeyRecord record
        && (record instanceof KeyRecord.Refund || record.billed() != null);
  }

  /** The key's state once that verdict is copied, or null if it stays as it was. */
  public @Nullable KeyState stateAfter(Verdict verdict, LimitSet limitSet) {
    return switch (verdict.kind()) {
      case AGAIN -> null;
      case DENIED -> {
        if (claim.kind() != Claim.Kind.ADMISSION) {
          yield null;
        }

        Cost cost = wanted instanceof Hold hold ? hold.cost() : ((KeyRecord.Charged) wanted).cost();
        Claim.Line line = claim.lines().get(verdict.deniedLine());
        yield new KeyRecord.Denied(
            claim.timeMs(), claim.isReservation(), cost, line.limit(), line.period().endMs());
      }
      case GRANTED -> verdict.overages().isEmpty() ? wanted : withShortfall(verdict, limitSet);
    };
  }

  public PendingClaim onHold(long id) {
    return new PendingClaim(position, claim.onHold(id), wanted, details, madeAtMs);
  }

  /** With the denial or the shortfall that its subject's and member's limits leave. */
  public PendingClaim limitedBy(Verdict ofParty, LimitSet limitSet) {
    if (ofParty.kind() == Verdict.Kind.DENIED && claim.kind() == Claim.Kind.ADMISSION) {
      Claim denied = claim.deniedBy(ofParty.deniedLine());
      return new PendingClaim(position, denied, wanted, details, madeAtMs);
    }
    return ofParty.overages().isEmpty()
        ? this
        : new PendingClaim(position, claim, withShortfall(ofParty, limitSet), details, madeAtMs);
  }

  private KeyState withShortfall(Verdict verdict, LimitSet limitSet) {
    KeyRecord.Work reported = (KeyRecord.Work) wanted;
    return reported.with(reported.fit().after(reported.asked(), claim, verdict, limitSet));
  }

  public void write(ByteWriter out) {
    position.write(out);
    claim.write(out);
    switch (wanted) {
      case Hold hold -> hold.write(out);
      case KeyRecord record -> record.write(claim.timeMs(), details, out);
    }
    if (isRow(wanted, details)) {
      out.varint(madeAtMs);
    }
  }

  public static PendingClaim read(ByteReader in) {
    Position position = Position.read(in);
    Claim claim = Claim.read(in);
    if (claim.isReservation()) {
      Hold hold = Hold.read(in);
      return new PendingClaim(position, claim, hold, hold.details());
    }
    Details details = Details.ofRecord(in);
    KeyRecord wanted = KeyRecord.read(claim.timeMs(), in);
    return isRow(wanted, details)
        ? new PendingClaim(position, claim, wanted, details, in.varint())
        : new PendingClaim(position, claim, wanted, details);
  }
}
