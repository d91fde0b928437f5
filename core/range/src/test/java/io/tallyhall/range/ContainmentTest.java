package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.platform.Faults;
import io.tallyhall.range.calls.HoldSweeper;
import io.tallyhall.range.escrow.Escrow;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.RangeAttempt;
import io.tallyhall.replication.Replica;
import io.tallyhall.replication.StateMachine;
import io.tallyhall.storage.KeyRecords;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What an exception in a range's code costs. */
class ContainmentTest {
  private static final LimitSpec MONTHLY = LimitSpec.of("tokens", PeriodKind.MONTH);
  private static final List<String> WORKSPACES = List.of("a", "b", "c", "d", "e", "f");

  private static final class Bug extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** It throws once it has its key in flight, or once it begins to wait. */
  private static final class Faulty extends RangeAttempt {
    final List<Answer> answers = new ArrayList<>();
    private final boolean whenItWaits;

    Faulty(Request request, boolean whenItWaits) {
      super(request, request.position(), Long.MAX_VALUE);
      this.whenItWaits = whenItWaits;
    }

    @Override
    public KeyRecords.@Nullable Stored knownRecord() {
      if (whenItWaits) {
        return null;
      }
      throw new Bug();
    }

    @Override
    protected void steppedAside() {
      throw new Bug();
    }

    @Override
    protected void deliver(Answer answer) {
      answers.add(answer);
    }
  }

  @Test
  void aMergeThatWouldThrowIsFoundOutBeforeItIsLogged() {
    Rig rig = Rig.withLimit(100, 2);
    List<Throwable> contained = new ArrayList<>();
    rig.faults = (_, cause) -> contained.add(cause);
    rig.charge(rig.keyIn(1), 10);
    Rig.Range home = rig.ranges.getFirst();
    Rig.Range slice = rig.ranges.getLast();
    List<byte[]> image = Rig.imageOf(slice.machine);
    assertThat(home.machine.rehearsesMerge(slice.bounds, image.iterator())).isTrue();
    rig.assertSound();

    image.add(new byte[] {-1});

    assertThat(home.machine.rehearsesMerge(slice.bounds, image.iterator())).isFalse();
    assertThat(contained).hasSize(1);
    assertThat(rig.charge(rig.keyIn(0), 10).status()).isEqualTo(Status.ALLOWED);
    assertThat(rig.usage().used()).isEqualTo(20);
  }

  @Test
  void aCallThatThrowsFailsAloneAndItsKeyIsFreeAgain() {
    Rig rig = containing(Rig.withLimit(100, 1));
    rig.pass(2_000);
    List<Answer> inTheLog = rig.send(charge("logged", 1));
    var faulty = new Faulty(charge("faulty", 10), false);

    rig.service.attempt(faulty);
    List<Answer> inItsGroup = rig.send(charge("beside", 2));

    assertThat(rig.await(faulty.answers).status()).isEqualTo(Status.UNKNOWN);
    assertThat(rig.await(inTheLog).status()).isEqualTo(Status.ALLOWED);
    assertThat(rig.await(inItsGroup).status()).isEqualTo(Status.ALLOWED);
    rig.pass(10);
    assertThat(rig.charge("faulty", 10).status()).isEqualTo(Status.ALLOWED);
    assertThat(rig.usage().used()).isEqualTo(13);
    assertThat(rig.service.containedFaults()).isOne();
    rig.pass(10_000);
    assertThat(faulty.answers).hasSize(1);
    rig.assertSound();
  }

  @Test
  void theCallsThatCameWithOneThatThrowsGoOnInTheirOwnRanges() {
    Rig rig = containing(Rig.withLimit(1_000, 2));
    rig.pass(2_000);
    var faulty = new Faulty(charge(rig.keyIn(1), 10), false);
    List<Answer> answers = new ArrayList<>();
    RangeAttempt[] calls = new RangeAttempt[200];
    for (int i = 0; i < calls.length; i++) {
      Request charge = charge("beside-" + i, 1);
      calls[i] =
          i == 7
              ? faulty
              : RangeAttempt.of(charge, charge.position(), Long.MAX_VALUE, answers::add);
    }

    rig.service.attempt(calls, 0, calls.length);

    assertThat(rig.await(faulty.answers).status()).isEqualTo(Status.UNKNOWN);
    rig.pass(10_000);
    assertThat(answers).hasSize(199).hasOnlyElementsOfType(Answer.Allowed.class);
    assertThat(rig.usage().used()).isEqualTo(199);
    rig.assertSound();
  }

  @Test
  void aCopyThatWaitsForTheFailedCallsKeyIsAnswered() {
    Rig rig = containing(Rig.withLimit(100, 1));
    rig.service.attempt(new Faulty(charge("faulty", 10), false));

    Answer copy = rig.charge("faulty", 10);

    assertThat(copy.status()).isEqualTo(Status.UNKNOWN);
    assertThat(rig.charge("faulty", 10).status()).isEqualTo(Status.ALLOWED);
    assertThat(rig.usage().used()).isEqualTo(10);
  }

  @Test
  void aCallThatThrowsOnItsWayToAClaimLeavesTheBudgetWhole() {
    Rig rig = containing(Rig.withLimit(100, 4));
    String key = rig.keyIn(2);
    var faulty = new Faulty(charge(key, 100), true);

    rig.service.attempt(faulty);

    assertThat(rig.await(faulty.answers).status()).isEqualTo(Status.UNKNOWN);
    rig.pass(2_000);
    assertThat(rig.charge(key, 100).status()).isEqualTo(Status.ALLOWED);
    rig.assertSound();
  }

  @Test
  void aLoggedClaimThatCannotBeSentGetsUnknownAndIsDecidedOnce() {
    Rig rig = containing(Rig.withLimit(100, 4));
    String key = rig.keyIn(2);
    rig.beforeSending =
        () -> {
          if (((RangeMachine) rig.ranges.get(2).machine).hasPendingClaims()) {
            throw new Bug();
          }
        };

    Answer first = rig.charge(key, 100);
    rig.beforeSending = () -> {};
    rig.pass(2_000);

    assertThat(first.status()).isEqualTo(Status.UNKNOWN);
    assertThat(rig.charge(key, 100).status()).isEqualTo(Status.ALLOWED);
    assertThat(rig.usage().used()).isEqualTo(100);
    rig.assertSound();
  }

  @Test
  void nothingOfAnEntryThatThrowsLeavesItsReplica() {
    Rig rig = Rig.withLimit(100, 1);
    var machine = (RangeMachine) rig.ranges.getFirst().machine;
    var proposer = new Proposer();
    machine.follow();
    machine.lead(proposer);
    List<Answer> answers = new ArrayList<>();
    for (String key : List.of("before", "throws", "after")) {
      Request request = charge(key, 1);
      rig.service.attempt(
          RangeAttempt.of(request, request.position(), Long.MAX_VALUE, answers::add));
    }
    rig.service.flush();
    int[] commands = {0};
    Runnable bug =
        () -> {
          if (++commands[0] == 2) {
            throw new Bug();
          }
        };

    assertThatThrownBy(() -> machine.apply(proposer.command, proposer.proposal, bug))
        .isInstanceOf(Bug.class);
    String workspace = machine.spoil();
    machine.follow();

    assertThat(workspace).isEqualTo(SHOP);
    assertThat(answers).hasSize(3).allMatch(answer -> answer.status() == Status.UNKNOWN);
    assertThat(List.of("before", "throws"))
        .allMatch(key -> rig.isAbsent(Position.of(SHOP, key), KeyRecords.NOTHING_RULED_OUT));
  }

  @Test
  void holdsThatCannotBeSweptKeepNoOtherWorkspacesHoldsOpen() {
    Rig rig = containing(new Rig());
    for (String workspace : WORKSPACES) {
      rig.ask(new Request.PutLimit(workspace, "tokens", MONTHLY, 10, null, 0));
      rig.ask(Request.Decide.reserve(workspace, "k", tokens(10), 1_000));
    }
    rig.skipTo(rig.millis() + 5_000);
    LeaderTerm term = requireNonNull(rig.service.termAt(Position.MIN));
    List<Position> unsweepable = new ArrayList<>();
    Predicate<Position> throwsOnTheFirst =
        hold -> {
          if (unsweepable.isEmpty()) {
            unsweepable.add(hold);
            throw new Bug();
          }
          return false;
        };

    term.guard()
        .runChore(new HoldSweeper(term, new Escrow(term), throwsOnTheFirst, _ -> {})::sweep);
    rig.settle();

    assertThat(term.ledger().holds().size()).isOne();
    assertThat(term.overdue().mayBeMet(unsweepable.getFirst())).isTrue();
  }

  @Test
  void alertsThatCannotBeSentNeverKeepOtherWorkspacesAlertsBack() {
    Rig rig = containing(new Rig());
    List<String> told = new ArrayList<>();
    rig.receiver =
        (alert, taken) -> {
          if (alert.workspace().equals(SHOP)) {
            throw new Bug();
          }
          told.add(alert.workspace());
          taken.accept(true);
        };
    raiseAnAlert(rig, SHOP);
    rig.pass(100_000);

    WORKSPACES.forEach(workspace -> raiseAnAlert(rig, workspace));
    rig.pass(2_000);

    assertThat(told).containsAll(WORKSPACES);
  }

  @Test
  void aMergeThatCannotBeJudgedIsPutOff() {
    Rig rig = containing(Rig.withLimit(100, 1));
    var neighbour =
        (StateMachine)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {StateMachine.class},
                (_, _, _) -> {
                  throw new Bug();
                });

    assertThat(rig.ranges.getFirst().machine.mayAbsorb(neighbour)).isFalse();

    assertThat(rig.service.containedFaults()).isOne();
    assertThat(rig.charge("k", 1).status()).isEqualTo(Status.ALLOWED);
  }

  @Test
  void anExceptionThatNoTestPlantedIsNotContained() {
    Rig rig = Rig.withLimit(100, 1);

    rig.service.attempt(new Faulty(charge("faulty", 1), false));

    assertThatThrownBy(rig::settle).isInstanceOf(Bug.class);
  }

  private static void raiseAnAlert(Rig rig, String workspace) {
    rig.ask(new Request.PutLimit(workspace, "tokens", MONTHLY.withAlertAt(50), 10, null, 0));
    rig.ask(Request.Decide.charge(workspace, "k", tokens(6)));
  }

  private static Request charge(String key, long amount) {
    return Request.Decide.charge(SHOP, key, tokens(amount));
  }

  private static Rig containing(Rig rig) {
    rig.faults =
        (effect, cause) -> {
          if (!(cause instanceof Bug)) {
            Faults.FATAL.contain(effect, cause);
          }
        };
    return rig;
  }

  /** Keeps the one entry that is proposed. */
  private static final class Proposer implements Replica {
    byte[] command = {};
    Object proposal = this;

    @Override
    public long group() {
      return 1;
    }

    @Override
    public boolean canPropose() {
      return true;
    }

    @Override
    public void propose(byte[] entry, Object token) {
      command = entry;
      proposal = token;
    }
  }
}
