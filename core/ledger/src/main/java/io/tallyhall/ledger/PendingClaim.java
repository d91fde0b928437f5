package io.tallyhall.ledger;

import io.tallyhall.api.HoldState;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.claims.Claim;
import io.tallyhall.ledger.claims.Verdict;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A command that waits for home's verdict. Nothing else may touch its key meanwhile.
 *
 * @param wanted the key's state if all of the claim is granted
 */
public record PendingClaim(Position position, Claim claim, KeyState wanted) implements Outcome {
  static PendingClaim of(Account account, Command.OnNewKey command, long timeMs) {
    Cost cost = command.cost();
    int[] limits = account.limitSet().limitsOn(cost);
    List<Claim.Line> lines = new ArrayList<>(limits.length);
    for (int limit : limits) {
      Period period = account.peek(limit, timeMs).period();
      lines.add(new Claim.Line(limit, period, 0, account.limitSet().amountOn(limit, cost)));
    }
    Position position = command.position();
    if (!(command instanceof Command.Admit admit)) {
      return new PendingClaim(
          position,
          new Claim(Claim.Kind.RECORD, timeMs, 0, lines),
          ((Command.RecordWork) command).record(timeMs));
    }
    long expiresAtMs = admit.ttlMs() == 0 ? 0 : timeMs + admit.ttlMs();
    return new PendingClaim(
        position,
        new Claim(Claim.Kind.ADMISSION, timeMs, expiresAtMs, lines),
        expiresAtMs == 0
            ? new KeyRecord.Charged(timeMs, cost)
            : new Hold(
                position,
                admit.rank(),
                admit.key(),
                admit.owner(),
                cost,
                limits,
                lines.stream().map(Claim.Line::period).toList(),
                timeMs,
                expiresAtMs,
                null));
  }

  static PendingClaim ofGrowth(Account account, Hold hold, Cost size) {
    Cost more = size.beyond(hold.cost());
    List<Claim.Line> lines = new ArrayList<>(hold.limits().length);
    for (int limit : hold.limits()) {
      Period period = account.peek(limit, hold.decidedAtMs()).period();
      lines.add(new Claim.Line(limit, period, 0, account.limitSet().amountOn(limit, more)));
    }
    return new PendingClaim(
        hold.position(),
        new Claim(Claim.Kind.GROWTH, hold.decidedAtMs(), hold.expiresAtMs(), lines),
        hold.grownTo(size));
  }

  /** For a command that ends the hold, or finds it expired. */
  static PendingClaim of(Account account, HoldTerms hold, Command.OnKey command, long timeMs) {
    boolean due = hold.expiresAtMs() <= timeMs;
    KeyRecord wanted =
        command instanceof Command.Commit commit && (commit.keptOpen() || !due)
            ? hold.committed(commit.asked(), commit.form())
            : hold.unused(due ? HoldState.EXPIRED : HoldState.RELEASED);
    Cost asked = wanted instanceof KeyRecord.Committed committed ? committed.asked() : null;
    List<Claim.Line> lines = new ArrayList<>(hold.limits().length);
    for (int limit : hold.limits()) {
      lines.add(
          new Claim.Line(
              limit,
              account.peek(limit, hold.decidedAtMs()).period(),
              account.limitSet().amountOn(limit, hold.cost()),
              asked == null ? 0 : account.limitSet().amountOn(limit, asked)));
    }
    return new PendingClaim(
        hold.position(), new Claim(Claim.Kind.SETTLEMENT, hold.decidedAtMs(), 0, lines), wanted);
  }

  /** The key's state once that verdict is copied, or null if it stays as it was. */
  public @Nullable KeyState stateAfter(Verdict verdict, LimitSet limitSet) {
    return switch (verdict.kind()) {
      case AGAIN -> null;
      case DENIED -> {
        if (claim.kind() == Claim.Kind.GROWTH) {
          yield null;
        }
        Claim.Line line = claim.lines().get(verdict.deniedLine());
        Cost cost = wanted instanceof Hold hold ? hold.cost() : ((KeyRecord.Charged) wanted).cost();
        yield new KeyRecord.Denied(
            claim.timeMs(), claim.isReservation(), cost, line.limit(), line.period().endMs());
      }
      case GRANTED -> verdict.overages().isEmpty() ? wanted : withShortfall(verdict, limitSet);
    };
  }

  private KeyState withShortfall(Verdict verdict, LimitSet limitSet) {
    KeyRecord.Work reported = (KeyRecord.Work) wanted;
    Fit fit = reported.fit();
    for (int i = 0; i < claim.lines().size(); i++) {
      Claim.Line line = claim.lines().get(i);
      fit = fit.within(limitSet.limit(line.limit()), line.asked() - verdict.overage(i));
    }
    return reported.with(fit);
  }

  void write(ByteWriter out) {
    position.write(out);
    claim.write(out);
    switch (wanted) {
      case Hold hold -> hold.write(out);
      case KeyRecord record -> record.write(claim.timeMs(), out);
    }
  }

  static PendingClaim read(ByteReader in) {
    Position position = Position.read(in);
    Claim claim = Claim.read(in);
    return new PendingClaim(
        position,
        claim,
        claim.isReservation() ? Hold.read(in) : KeyRecord.read(claim.timeMs(), in));
  }
}
