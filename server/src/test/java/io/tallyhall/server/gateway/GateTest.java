package io.tallyhall.server.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Party;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.server.gateway.GateCall.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GateTest {
  private static final Amounts ONE = Amounts.of("requests", 1);
  private static final Answer ALLOWED = new Answer.Allowed(1, null, false);
  private static final Answer BUSY = new Answer.Retry(Status.BUSY, "", 0, null);
  private static final Answer UNKNOWN = new Answer.Retry(Status.UNKNOWN, "", 0, null);
  private static final long HEAP_FOR_ONE_CALL = 65_536;

  private final List<Answer> told = new ArrayList<>();
  private final List<Decide> sent = new ArrayList<>();
  private final Set<String> refunded = new HashSet<>();
  private ScriptedCluster cluster;
  private Path data;
  private Path folder;
  private Backlog backlog;
  private Gate gate;
  private boolean waits = true;
  private long freeDiskBytes = Long.MAX_VALUE;

  @BeforeEach
  void start(@TempDir Path temporary) throws IOException {
    data = temporary;
    folder = data.resolve(Backlog.FOLDER);
    startNode(3);
  }

  private void startNode(long callsInMemory) throws IOException {
    cluster = new ScriptedCluster();
    backlog =
        new Backlog(
            callsInMemory * HEAP_FOR_ONE_CALL, data, () -> freeDiskBytes - backlog.storedBytes());
    backlog.tryUnwritten(cluster);
    gate = new Gate(cluster, backlog);
  }

  /** As a cluster that has allowed every charge. */
  private Answer decide(Decide call) {
    return switch (call.op()) {
      case RECORD -> new Answer.Committed(call.amounts(), Amounts.NONE, false);
      case REFUND -> new Answer.Refunded(ONE, 2, !refunded.add(call.key()));
      default -> ALLOWED;
    };
  }

  private void run(int seconds, Function<Decide, Answer> answers) {
    for (int i = 0; i < seconds; i++) {
      backlog.flush();
      backlog.turnRing(cluster);
      runWithoutTheDisk(1, answers);
    }
  }

  private void runWithoutTheDisk(int seconds, Function<Decide, Answer> answers) {
    for (int i = 0; i < seconds; i++) {
      cluster.pass(0);
      while (!cluster.unanswered.isEmpty()) {
        sent.add((Decide) cluster.unanswered.element().request());
        cluster.answer(answers.apply(sent.getLast()));
      }
      cluster.pass(1_000);
    }
  }

  /** Returns the keys that have been refunded. */
  private Set<String> finishAll() {
    run(100, this::decide);
    assertThat(List.of(backlog.calls(), backlog.storedBytes())).containsOnly(0L);
    return refunded;
  }

  private Decide ask(@Nullable String id) {
    return ask(Kind.CHARGE, id);
  }

  private Decide ask(Kind kind, @Nullable String id) {
    var call = new GateCall(kind, "acme", Party.of("ann"), ONE, id);
    Decide request = gate.requestFor(call);
    gate.decide(
        call,
        request,
        () -> waits,
        answer -> gate.conclude(request, answer, () -> waits, told::add));
    return request;
  }

  private void withdraw(String workspace, String key) {
    gate.withdraw(Decide.charge(workspace, key, ONE), told::add);
    refuseItsFirstTry();
  }

  private void refuseItsFirstTry() {
    while (!cluster.unanswered.isEmpty()) {
      cluster.answer(BUSY);
    }
  }

  private void withdrawAndFlush(String workspace, int count) {
    for (int i = 0; i < count; i++) {
      withdraw(workspace, workspace + i);
      backlog.flush();
    }
  }

  @Test
  void eachCallGetsANewKeyThatLiesWithItsSubject() {
    Decide first = ask(null);

    assertThat(ask(null).key()).isNotEqualTo(first.key());
    assertThat(first.party().offsetFrom(first.position())).isZero();
  }

  @Test
  void anAnswerThatTheProxyHearsNeedsNothingMore() {
    for (Answer answer : List.of(ALLOWED, BUSY)) {
      ask(null);
      cluster.answer(answer);
    }

    assertThat(told).containsExactly(ALLOWED, BUSY);
    assertThat(finishAll()).isEmpty();
  }

  @Test
  void anAttemptIsRefundedIfItsProxyHasLeftOrItIsACopy() {
    Answer replay = new Answer.Allowed(1, null, true);
    ask(Kind.ATTEMPT, "heard");
    cluster.answer(ALLOWED);
    Decide copy = ask(Kind.ATTEMPT, "copy");
    Decide left = ask(Kind.ATTEMPT, "left");
    ask(Kind.ATTEMPT, "overtaken by its copy");
    cluster.answer(replay);
    waits = false;
    cluster.answer(ALLOWED);
    cluster.answer(replay);

    assertThat(told).filteredOn(it -> it.status() == Status.ALLOWED).hasSize(1);
    assertThat(finishAll()).containsExactlyInAnyOrder(copy.key(), left.key());
  }

  @Test
  void aChargeInDoubtIsFinishedAndRefunded() {
    Decide charge = ask(null);
    cluster.answer(UNKNOWN);
    run(1, _ -> BUSY);
    run(1, call -> call.op() == Op.REFUND ? UNKNOWN : ALLOWED);
    finishAll();

    Decide refund = Decide.refund("acme", charge.key(), Amounts.NONE);
    assertThat(told).map(Answer::status).containsExactly(Status.UNKNOWN);
    assertThat(sent).hasSize(4).endsWith(refund, refund);
    assertThat(sent.subList(0, 2))
        .allMatch(call -> call.finishOnly() && call.key().equals(charge.key()));
    assertThat(backlog.refunded.sum()).isEqualTo(1);
  }

  @Test
  void aChargeWhoseProxyHasLeftIsRefundedAndNeverCalledAllowed() {
    Decide charge = ask(null);
    waits = false;
    cluster.answer(ALLOWED);
    ask(null);

    assertThat(told).map(Answer::status).containsExactly(Status.UNKNOWN, Status.INVALID);
    assertThat(finishAll()).containsExactly(charge.key());
  }

  @Test
  void afterAPauseAChargeIsRefundedIfItIsLateOrItsProxyTurnsOutToHaveLeft() {
    Decide late = ask(null);
    cluster.pass(1_500);
    Decide unheard = ask(null);
    ask(null);
    cluster.pass(1_000);
    cluster.answer(ALLOWED);
    cluster.pass(10);
    cluster.answer(ALLOWED);
    waits = false;
    cluster.pass(10);
    waits = true;
    cluster.answer(ALLOWED);
    cluster.pass(10);

    assertThat(told)
        .map(Answer::status)
        .containsExactly(Status.UNKNOWN, Status.UNKNOWN, Status.ALLOWED);
    assertThat(finishAll()).containsExactlyInAnyOrder(late.key(), unheard.key());
  }

  @Test
  void aProxysOwnIdIsLeftToTheProxy() {
    Decide first = ask("r1");
    cluster.answer(UNKNOWN);

    assertThat(finishAll()).isEmpty();
    assertThat(ask("r1")).isEqualTo(first);
  }

  @Test
  void aChargeOfNothingNeedsNoRefund() {
    gate.withdraw(Decide.charge("acme", "k", Amounts.of("requests", 0)), told::add);

    assertThat(finishAll()).isEmpty();
  }

  @Test
  void aWithdrawalIsCalledStoredOnlyOnceAKillCannotLoseIt() throws IOException {
    withdraw("acme", "k");
    cluster.pass(100);
    assertThat(told).isEmpty();
    backlog.flush();
    cluster.pass(0);
    assertThat(told).containsExactly(Gate.STORED);
    startNode(3);

    assertThat(finishAll()).containsExactly("k");
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aWithdrawalIsConfirmedOnlyOnceNoDiskIsNeededForIt() {
    gate.withdraw(Decide.charge("acme", "k", ONE), told::add);
    backlog.flush();
    cluster.answer(ALLOWED);
    assertThat(told).isEmpty();
    runWithoutTheDisk(1, this::decide);

    assertThat(told).containsExactly(Gate.WITHDRAWN);
    assertThat(refunded).containsExactly("k");
  }

  @Test
  void aWithdrawalWithOtherAmountsRefundsAllTheSame() {
    gate.withdraw(Decide.charge("acme", "k", Amounts.of("requests", 0)), told::add);
    run(1, call -> call.finishOnly() ? new Answer.Refused(Status.MISMATCH, "") : decide(call));

    assertThat(told).containsExactly(Gate.WITHDRAWN);
    assertThat(refunded).containsExactly("k");
  }

  @Test
  void aWithdrawalThatIsRefusedSaysSoAndIsCounted() {
    var refusal = new Answer.Refused(Status.INVALID, "");
    gate.withdraw(Decide.charge("acme", "k", ONE), told::add);
    cluster.answer(refusal);

    assertThat(told).containsExactly(refusal);
    assertThat(List.of(backlog.abandoned.sum(), backlog.calls())).containsExactly(1L, 0L);
  }

  @Test
  void onlyWhileAWorkspaceStallsItsWithdrawalsWaitForTheDiskAlone() {
    withdrawAndFlush("acme", 1);
    gate.withdraw(Decide.charge("acme", "in the stall", ONE), told::add);
    assertThat(cluster.unanswered).isEmpty();
    finishAll();
    gate.withdraw(Decide.charge("acme", "afterwards", ONE), told::add);
    run(1, this::decide);

    assertThat(told).containsExactly(Gate.STORED, Gate.STORED, Gate.WITHDRAWN);
  }

  @Test
  void noChangedByteAndNoLostEndCostsAFileItsCalls() {
    var calls = List.of(FollowUp.withdrawing(Decide.charge("acme", "k", ONE)));
    byte[] text = FollowUpText.of(calls).getBytes(US_ASCII);
    for (int at = 0; at < text.length; at++) {
      for (int value = 0; value < 256; value++) {
        byte[] damaged = text.clone();
        damaged[at] = (byte) value;
        assertThat(FollowUpText.read(damaged)).isEqualTo(calls);
      }
      assertThat(FollowUpText.read(Arrays.copyOf(text, Math.max(at, text.length / 2))))
          .isEqualTo(calls);
    }
  }

  @Test
  void withAStuckDiskANodeSendsTheProxyOnAndStillTriesFromMemory() {
    withdraw("acme", "k");
    runWithoutTheDisk(5, _ -> BUSY);
    assertThat(told).hasSize(1).doesNotContain(Gate.WITHDRAWN, Gate.STORED);
    runWithoutTheDisk(5, this::decide);

    assertThat(refunded).containsExactly("k");
    assertThat(backlog.calls()).isZero();
  }

  @Test
  void whileTheDiskFailsMemoryStaysBoundedAndTheLossIsCounted() throws IOException {
    Files.createFile(folder);
    withdrawAndFlush("acme", 8);

    assertThat(backlog.abandoned.sum()).isEqualTo(5);
    assertThat(told).hasSize(5).doesNotContain(Gate.WITHDRAWN, Gate.STORED);
    assertThat(finishAll()).hasSize(3);
  }

  @Test
  void aBacklogThatStaysUndecidedDelaysAnotherWorkspaceByOneRound() throws IOException {
    startNode(10);
    withdrawAndFlush("lost", 100);
    withdrawAndFlush("well", 5);
    run(11, call -> call.workspace().equals("lost") ? BUSY : decide(call));

    assertThat(refunded).hasSize(5);
    assertThat(finishAll()).hasSize(105);
    assertThat(backlog.abandoned.sum()).isZero();
  }

  @Test
  void aSlowWorkspacesCallsTakeTurnsInAWindow() throws IOException {
    startNode(1_000);
    withdrawAndFlush("slow", FollowUpTries.WINDOW + 1);
    withdraw("other", "k");
    backlog.flush();
    backlog.turnRing(cluster);
    cluster.pass(0);
    assertThat(cluster.unanswered).hasSize(FollowUpTries.WINDOW + 1);
    cluster.pass(2_000);
    runWithoutTheDisk(1, _ -> UNKNOWN);
    assertThat(sent).hasSize(FollowUpTries.WINDOW + 1);
    backlog.turnRing(cluster);
    cluster.pass(0);

    assertThat(cluster.unanswered)
        .map(each -> ((Decide) each.request()).key())
        .contains("slow" + FollowUpTries.WINDOW);
  }

  @Test
  void aTrickleComesToShareItsFiles() throws IOException {
    startNode(1_000);
    withdrawAndFlush("acme", 100);
    run(2, _ -> BUSY);

    assertThat(backlog.storedBytes()).isLessThan(100 * 200);
    assertThat(backlog.calls()).isEqualTo(100);
  }

  @Test
  void theNextRunFinishesWhatAStopLeavesEvenOnAShortDisk() throws IOException {
    freeDiskBytes = 100 << 10;
    Decide inDoubt = ask(null);
    cluster.answer(UNKNOWN);
    Decide underWay = ask(null);
    ask("the proxy's");
    gate.stop();
    cluster.answer(ALLOWED);
    backlog.close();
    startNode(3);

    assertThat(told).map(Answer::status).containsExactly(Status.UNKNOWN, Status.UNKNOWN);
    assertThat(finishAll()).containsExactlyInAnyOrder(inDoubt.key(), underWay.key());
  }

  @Test
  void noKillOrRefusalLosesAWithdrawalThatWasAccepted() throws IOException {
    var random = new Random(1);
    Set<String> accepted = new HashSet<>();
    for (int i = 0; i < 300; i++) {
      String key = "k" + i;
      gate.withdraw(
          Decide.charge("w" + i % 3, key, ONE),
          answer ->
              accepted.add(List.of(Gate.WITHDRAWN, Gate.STORED).contains(answer) ? key : "k0"));
      if (i > 0 && random.nextInt(10) == 0) {
        startNode(3);
      } else {
        run(1, call -> random.nextBoolean() ? UNKNOWN : decide(call));
      }
    }

    assertThat(finishAll()).containsAll(accepted);
    assertThat(accepted).hasSizeGreaterThan(250);
  }

  @Test
  void whatTheLastReleaseStoredIsFinished() throws IOException {
    Files.createDirectory(folder);
    for (String name : List.of("waiting.calls", "sent.begun.calls")) {
      Files.copy(Path.of("src/test/resources/follow-ups-0.7.0", name), folder.resolve(name));
    }
    run(3, _ -> BUSY);
    startNode(3);
    sent.clear();

    assertThat(finishAll()).containsExactlyInAnyOrder("withdrawal", "refund");
    Amounts work = Amounts.of("tokens", 7);
    long takenAtMs = 1_800_000_000_000L;
    assertThat(sent)
        .filteredOn(call -> call.op() == Op.RECORD)
        .containsExactlyInAnyOrder(
            new Decide(Op.RECORD, "acme", "record", work, 0, false, takenAtMs).by(Party.of("ann")),
            new Decide(Op.RECORD, "acme", "sent-record", work, 0, false, takenAtMs));
    assertThat(backlog.abandoned.sum()).isZero();
  }

  @Test
  void aCallThatMayHaveOutlastedItsKeyIsCountedAndItsKeyClosed() {
    backlog.addAtStop(new FollowUp(Decide.charge("acme", "old", ONE).asFinishOnly(), 1));
    backlog.addAtStop(FollowUp.withdrawing(Decide.charge("acme", "gone", ONE)).asRefund());
    withdraw("acme", "never charged");
    run(
        3,
        call ->
            call.finishOnly() && call.firstSentAtMs() != 1
                ? new Answer.Closed(Status.VOIDED, false)
                : new Answer.Refused(call.finishOnly() ? Status.TOO_OLD : Status.NOT_FOUND, ""));

    assertThat(sent).contains(Decide.charge("acme", "old", ONE).asFinishOnly());
    assertThat(backlog.abandoned.sum()).isEqualTo(2);
    assertThat(backlog.calls()).isZero();
  }

  @Test
  void aFileThatIsDamagedTwiceIsCountedAndKeptAndStopsNoOther() throws IOException {
    withdrawAndFlush("acme", 2);
    try (var files = Files.list(folder)) {
      Path file = files.findAny().orElseThrow();
      byte[] text = Files.readAllBytes(file);
      text[20] = (byte) (text[20] == 'Y' ? 'Z' : 'Y');
      text[text.length / 2 + 20] = text[20];
      Files.write(file, text);
    }

    assertThat(finishAll()).hasSize(1);
    assertThat(folder).isDirectoryContaining("glob:**.calls.damaged");
    assertThat(backlog.abandoned.sum()).isEqualTo(1);
  }

  @Test
  void filesThatCannotBeReplacedStayWholeWhileTheirCallsGoOn() throws IOException {
    withdrawAndFlush("acme", 2);
    run(1, call -> call.key().equals("acme0") ? decide(call) : BUSY);
    Path away = Files.move(folder, data.resolve("away"));
    Files.createFile(folder);
    run(3, this::decide);
    assertThat(refunded).hasSize(2);
    assertThat(backlog.storedBytes()).isPositive();
    Files.delete(folder);
    Files.move(away, folder);
    finishAll();

    assertThat(folder).isEmptyDirectory();
    assertThat(List.of(backlog.refunded.sum(), backlog.abandoned.sum())).containsExactly(2L, 0L);
  }

  @Test
  void theFilesTakeAQuarterOfWhatAShortDiskHasLeft() {
    freeDiskBytes = (1 << 20) + 4 * 10_000;
    withdrawAndFlush("acme", 20);

    assertThat(backlog.storedBytes()).isBetween(10_000L, 15_000L);
    assertThat(finishAll()).hasSize(20 - backlog.abandoned.intValue());
  }
}
