package io.tallyhall.ledger.claims;

import static io.tallyhall.ledger.claims.Verdict.Kind.AGAIN;
import static io.tallyhall.ledger.claims.Verdict.Kind.GRANTED;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.Ledger;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.HolderName;
import io.tallyhall.ledger.budget.Proof;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.CommandCodec;
import io.tallyhall.ledger.command.PendingClaim;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.Period;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A turn is checked alike for every claim. Here one of 200 is put off, and one of 1 fits. */
class EndTurnTest {
  private static final long NOW_MS = 1_000;
  private static final Position HOME = Position.home("w");
  private static final HolderName FIRST =
      HolderName.of(new Position(HOME.workspace(), 1 << 20, 0), 0);
  private static final HolderName SECOND =
      HolderName.of(new Position(HOME.workspace(), 1 << 21, 0), 0);
  private static final Period DAY = new Period(0, 86_400_000);

  private final Ledger home = new Ledger(Bounds.ALL, (_, _, _, _) -> {});
  private final Ledger holder;
  private final EndTurn first;
  private Position key = FIRST.first();

  EndTurnTest() {
    home.state().advanceTo(NOW_MS);
    var put = new Request.PutLimit("w", "t", LimitSpec.of("t", PeriodKind.DAY), 100, null, 0);
    home.apply(new Command.Change(HOME, put, DAY, false));
    home.apply(admit(HOME.next(), 1, 1_000));
    holder = home.split(List.of(new Bounds(FIRST.first(), Position.MAX))).getFirst();
    first = new EndTurn(home.state().bounds().last(), null, 0);
  }

  @Test
  void aClaimThatIsPutOffStopsTheRestOfItsRowInEveryRange() {
    assertThat(judge(FIRST, first, 1, 200, 1)).containsExactly(GRANTED, AGAIN, AGAIN);

    assertThat(judge(SECOND, first.after(FIRST, 2), 1)).containsExactly(AGAIN);
    assertThat(judge(SECOND, first.after(FIRST, 3), 1)).as("not judged").containsExactly(AGAIN);
    assertThat(judge(SECOND, first.after(FIRST, 0), 1)).containsExactly(GRANTED);
  }

  @Test
  void soDoesAnEarlierHoldOfHomeThatHasNotEnded() {
    home.state().advanceTo(NOW_MS + 2_000);
    assertThat(judge(FIRST, first, 1)).containsExactly(AGAIN);

    home.apply(new Command.Review(HOME.next()));
    assertThat(judge(FIRST, first, 1)).containsExactly(GRANTED);
  }

  @Test
  void soDoesASplitThatMayHaveTakenSuchAHoldAway() {
    home.split(List.of(new Bounds(HOME.next(), first.homeEndsAt())));

    assertThat(judge(FIRST, first, 1)).containsExactly(AGAIN);
  }

  private List<Verdict.Kind> judge(HolderName from, EndTurn turn, long... amounts) {
    long next = home.state().claims().verdicts(account(), from).next();
    List<Claim> claims = Arrays.stream(amounts).mapToObj(this::claimOf).toList();
    var judge = new Command.Judge(HOME, "w", from, 0, next, claims, DenialGrounds.NONE.in(turn));
    var bytes = new ByteWriter();
    CommandCodec.write(judge, bytes);
    home.apply(CommandCodec.read(new ByteReader(bytes.toArray())));
    return home.state().claims().verdicts(account(), from).from(next).stream()
        .map(Verdict::kind)
        .toList();
  }

  private Claim claimOf(long amount) {
    key = key.next();
    return PendingClaim.of(holder.state().accounts().find(HOME, "w"), admit(key, amount, 0), NOW_MS)
        .claim();
  }

  private Command.Admit admit(Position at, long amount, long ttlMs) {
    Cost cost = account().limitSet().costOf(Amounts.of("t", amount));
    return new Command.Admit(at, 0, cost, ttlMs, new byte[0], "", Proof.NONE);
  }

  private Account account() {
    return home.state().accounts().find(HOME, "w");
  }
}
