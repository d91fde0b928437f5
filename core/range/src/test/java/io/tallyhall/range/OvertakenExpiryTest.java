package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Units;
import io.tallyhall.ledger.command.Command;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A size of 100 beside credit that expires. A slice's clock is past the expiry, and home's is not.
 */
class OvertakenExpiryTest {
  private static final long TTL_MS = 600_000;

  private final Rig rig = Rig.withLimit(100, 2);
  private final long expiryMs = rig.millis() + 60_000;

  OvertakenExpiryTest() {
    rig.ask(new Request.Grant(SHOP, "tokens", "trial", 1_000_000, expiryMs));
    rig.pass(5_000);
    assertThat(rig.charge(rig.keyIn(0), 1).status()).isEqualTo(Status.ALLOWED);
  }

  @AfterEach
  void noBudgetWasMadeOrLost() {
    rig.assertSound();
  }

  @Test
  void aKeyAtHomeDoesNotSpendTheSizeThatALaterKeyHasTaken() {
    overtakeWith(Decide.charge(SHOP, rig.keyIn(1), tokens(90)));

    assertThat(finish(Decide.charge(SHOP, rig.keyIn(0), tokens(50))).status())
        .isEqualTo(Status.DENIED);
    assertThat(rig.usage().used()).isEqualTo(91);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void norDoesAnEarlierHoldThatGrows(int range) {
    String key = rig.keyIn(range);
    rig.reserve(key, 5, TTL_MS);
    overtakeWith(Decide.charge(SHOP, rig.keyIn(1), tokens(90)));

    Decide growth = growth(key, 50);
    if (range > 0) {
      sendFromAhead(growth);
    }
    finish(growth);

    assertThat(rig.usage().held()).isEqualTo(5);
  }

  @Test
  void aGrowthThatTheSizeCanPayIsOnlyPutOff() {
    String key = rig.keyIn(0);
    rig.reserve(key, 5, TTL_MS);
    overtakeWith(Decide.charge(SHOP, rig.keyIn(1), tokens(90)));

    finish(growth(key, 9));

    assertThat(rig.usage().held()).isEqualTo(9);
  }

  @Test
  void aHoldFromAfterTheExpiryDoesNotGrowOnTheCredit() {
    String key = rig.keyIn(1);
    overtakeWith(Decide.reserve(SHOP, key, tokens(90), TTL_MS));

    sendFromAhead(growth(key, 150));
    finish(growth(key, 150));

    assertThat(rig.usage().held()).isEqualTo(90);
  }

  @Test
  void norDoesTheCreditPayForItsExcess() {
    String key = rig.keyIn(1);
    overtakeWith(Decide.reserve(SHOP, key, tokens(90), TTL_MS));

    Decide commit = Decide.commit(SHOP, key, tokens(150));
    sendFromAhead(commit);

    assertThat(((Answer.Committed) finish(commit)).shortfall()).isEqualTo(tokens(51));
    assertThat(rig.usage().used()).isEqualTo(100);
  }

  /** Work beyond a hold has no claim on the size, and the expiry waits for this end. */
  @Test
  void anExcessFromBeforeTheExpiryIsPaidFromWhatIsLeft() {
    String key = rig.keyIn(0);
    rig.reserve(key, 5, TTL_MS);
    overtakeWith(Decide.charge(SHOP, rig.keyIn(1), tokens(90)));

    finish(Decide.commit(SHOP, key, tokens(50)));

    assertThat(rig.usage().used()).isEqualTo(141);
    assertThat(rig.usage().limit()).isEqualTo(141);
    assertThat(rig.charge(rig.keyIn(1), 1).status()).isEqualTo(Status.DENIED);
  }

  /** Its leader may have proposed the gift before the later key was granted. */
  @Test
  void homeGivesOutNoBudgetThatASlowHolderCouldSpend() {
    scatterTheBudget();
    assertThat(give(5)).isEqualTo(5);
    overtakeWith(Decide.charge(SHOP, rig.keyIn(1), tokens(10)));

    assertThat(isGathered()).isFalse();
    assertThat(give(5)).isZero();
  }

  /** The grant has gathered it, and only claims make home look at it again. */
  private void scatterTheBudget() {
    for (int claims = 0; claims < 5 && isGathered(); claims++) {
      rig.charge(rig.keyIn(1), 1);
      rig.pass(3_000);
    }
  }

  private boolean isGathered() {
    return account(0).peek(0, rig.millis()).isGathered();
  }

  /** Returns how much has left home. */
  private long give(long amount) {
    long before = rig.balance(0).sent();
    var units = new Units(account(0).budgetAt(0, rig.millis()), amount);
    var gift = new Command.Give(Position.home(SHOP), SHOP, account(1).holder(), units);
    ((RangeMachine) rig.ranges.getFirst().machine).ledger().apply(gift);
    ((RangeMachine) rig.ranges.getFirst().follower).ledger().apply(gift);
    return rig.balance(0).sent() - before;
  }

  private Account account(int range) {
    var machine = (RangeMachine) rig.ranges.get(range).machine;
    return machine.ledger().state().accounts().find(Position.home(SHOP), SHOP);
  }

  private static Decide growth(String key, long size) {
    return Decide.report(SHOP, key, tokens(1), TTL_MS).growingTo(tokens(size));
  }

  private void overtakeWith(Decide admission) {
    assertThat(sendFromAhead(admission)).extracting(Answer::status).containsExactly(Status.ALLOWED);
  }

  /** The slice takes the call after the expiry, and home hears of it before. */
  private List<Answer> sendFromAhead(Decide call) {
    List<Rig.SentMessage> claims = new ArrayList<>();
    rig.delivers = sent -> !claims.add(sent);
    rig.skipTo(expiryMs + 20);
    List<Answer> answers = rig.send(call);
    rig.settle();
    rig.skipTo(expiryMs - 300);
    rig.delivers = _ -> true;
    claims.forEach(rig::deliver);
    rig.settle();
    return answers;
  }

  /** Sends it now, and again once all clocks are past the expiry. */
  private Answer finish(Decide call) {
    rig.send(call);
    rig.pass(2_000);
    return rig.ask(call);
  }
}
