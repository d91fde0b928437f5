package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.budget.HolderName;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A holder takes only the budget and the verdicts that were meant for its own name. */
class HolderNamesTest {
  private final Rig rig = Rig.withLimit(1_000, 2);
  private final List<Rig.SentMessage> withheld = new ArrayList<>();

  @Test
  void birthsCountOnlyFromFormat6AndOutliveTheImage() {
    Rig old = Rig.withLimit(1_000, 2, 5);
    rig.ranges.getLast().changeLeader(true);

    assertThat(nameIn(old, 1).birth()).isZero();
    assertThat(nameIn(rig, 1).succeeds(nameIn(old, 1))).isTrue();
    assertThat(nameIn(rig, 0)).isEqualTo(nameIn(old, 0));
  }

  @Test
  void budgetForAnEarlierHolderAtItsPositionIsNotCredited() {
    long free = leaveAGiftInTransit();

    deliverWithheldTo(nameIn(rig, 1).first());
    assertThat(rig.balance(1).free()).isEqualTo(free);
    deliverWithheldTo(nameIn(rig, 1).address());
    assertThat(rig.balance(1).free()).isGreaterThan(free);
    rig.assertSound();
  }

  @Test
  void aVerdictForAnEarlierHolderAtItsPositionIsNotCopied() {
    withholdFromTheHolder();
    List<Answer> answers = rig.send(Request.Decide.charge(SHOP, rig.keyIn(1), Rig.tokens(400)));
    rig.settle();

    deliverWithheldTo(nameIn(rig, 1).first());
    assertThat(answers).isEmpty();
    deliverWithheldTo(nameIn(rig, 1).address());
    assertThat(answers).extracting(Answer::status).containsExactly(Status.ALLOWED);
  }

  @Test
  void aNewHomeLeaderFindsTheNameThatItsPredecessorGaveTo() {
    leaveAGiftInTransit();
    rig.delivers = _ -> false;
    rig.ask(new Request.DeleteLimit(SHOP, "tokens", null, 0));
    rig.ranges.forEach(range -> range.changeLeader(true));
    rig.put("tokens", 250);
    rig.delivers = _ -> true;

    assertThat(rig.usage().limit()).isEqualTo(250);
    assertThat(rig.charge(rig.keyIn(1), 10).status()).isEqualTo(Status.ALLOWED);
  }

  /** Returns what the holder has free, after 240 are used. */
  private long leaveAGiftInTransit() {
    withholdFromTheHolder();
    rig.charge(rig.keyIn(1), 240);
    rig.pass(300);
    assertThat(rig.balance(0).sent()).isGreaterThan(rig.balance(1).received());
    return rig.balance(1).free();
  }

  private void withholdFromTheHolder() {
    rig.delivers = mail -> mail.to().keyHigh() == 0 || !withheld.add(mail);
  }

  private void deliverWithheldTo(Position address) {
    List.copyOf(withheld).forEach(it -> rig.deliver(new Rig.SentMessage(address, it.message())));
    rig.settle();
  }

  private static HolderName nameIn(Rig rig, int range) {
    RangeMachine machine = (RangeMachine) rig.ranges.get(range).machine;
    return machine.ledger().state().accounts().get(Position.home(SHOP), 0).holder();
  }
}
