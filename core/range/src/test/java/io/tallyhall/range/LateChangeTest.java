package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.Request;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies of a limit change that arrive after more changes than an account remembers. */
class LateChangeTest {
  private static final long LAST_SIZE = 3_000;

  private final Rig rig = Rig.withLimit(100, 1);

  @Test
  void aPutUndoesNothingAfterASplitAndAFailover() {
    Answer first = rig.ask(put(7));
    manyChanges().forEach(rig::ask);
    rig.split(4);
    rig.settle();
    rig.ranges.getFirst().changeLeader(true);

    assertThat(rig.ask(put(7))).isEqualTo(first);
    assertThat(rig.usage().limit()).isEqualTo(LAST_SIZE);
    rig.assertSound();
  }

  @Test
  void aGrantIsRememberedAfterItsPeriodHasBeenDropped() {
    LimitSpec hourly = new LimitSpec("seats", PeriodKind.HOUR, "UTC", null);
    rig.ask(new Request.PutLimit(SHOP, "seats", hourly, 100, null, 1));
    Request.Grant grant = new Request.Grant(SHOP, "seats", "evt_1", 50);
    Answer.Granted first = (Answer.Granted) rig.ask(grant);
    for (int hour = 0; hour < 72; hour++) {
      rig.skipTo(rig.millis() + 3_600_000);
      rig.ask(Request.Decide.charge(SHOP, "k" + hour, Amounts.of("seats", 1)));
    }

    assertThat(rig.ask(grant)).isEqualTo(new Answer.Granted(50, first.periodStartMs(), true));
    assertThat(rig.ask(new Request.Grant(SHOP, "seats", "evt_1", 51)).status())
        .isEqualTo(Status.MISMATCH);
  }

  @Test
  void aKeyStandsForOneChangeOfOneLimit() {
    Request.PutLimit first = sized("tokens", 7).withKey("k");
    Answer answer = rig.ask(first);
    rig.split(4);
    rig.settle();

    for (Request other :
        List.of(
            sized("tokens", 8).withKey("k"),
            first.replacing(),
            new Request.DeleteLimit(SHOP, "tokens", null, 0).withKey("k"))) {
      assertThat(rig.ask(other).status()).isEqualTo(Status.MISMATCH);
    }
    assertThat(rig.ask(first)).isEqualTo(answer);
    assertThat(rig.usage().limit()).isEqualTo(7);
    assertThat(rig.ask(sized("seats", 8).withKey("k")).status()).isEqualTo(Status.OK);
  }

  @Test
  void aCopyFindsTheRecordThatVersionOneStoredByItsIdAlone() {
    Request.PutLimit keyed = sized("tokens", 7).withKey("k");
    Answer first =
        rig.ask(new Request.PutLimit(SHOP, "tokens", keyed.spec(), 7, null, keyed.changeId()));
    manyChanges().forEach(rig::ask);

    assertThat(rig.ask(keyed)).isEqualTo(first);
    assertThat(rig.usage().limit()).isEqualTo(LAST_SIZE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyFindsTheRecordOfAnAnchorThatVersionOneReadInUtc(boolean deletedSince) {
    rig.zones = ZoneId::of;
    LimitSpec inUtc = monthlyIn("UTC").spec();
    long id = monthlyIn("UTC").changeId();
    Answer first = rig.ask(new Request.PutLimit(SHOP, "seats", inUtc, 7, null, id));
    if (deletedSince) {
      rig.ask(new Request.DeleteLimit(SHOP, "seats", null, 0));
    }
    Answer limits = rig.ask(new Request.ListLimits(SHOP));

    assertThat(rig.ask(monthlyIn("+01:00"))).isEqualTo(first);
    assertThat(rig.ask(new Request.ListLimits(SHOP))).isEqualTo(limits);
  }

  @Test
  void aKeyUsedSinceVersionOneTellsAnOffsetFromUtc() {
    rig.ask(monthlyIn("UTC"));
    assertThat(rig.ask(monthlyIn("+01:00")).status()).isEqualTo(Status.MISMATCH);
  }

  @Test
  void aRefusedDeleteStaysRefused() {
    Request delete = new Request.DeleteLimit(SHOP, "seats", null, 7);
    rig.ask(delete);
    rig.put("seats", 1);
    manyChanges().forEach(rig::ask);

    assertThat(rig.ask(delete).status()).isEqualTo(Status.NOT_FOUND);
    assertThat(((Answer.Limits) rig.ask(new Request.ListLimits(SHOP))).limits()).hasSize(2);
  }

  @Test
  void aCopyWhoseLookUpIsOvertakenIsMadeOnce() {
    rig.slowDisk = true;
    List<Answer> slow = rig.send(put(7));
    rig.slowDisk = false;
    Answer copy = rig.ask(put(7));
    manyChanges().forEach(rig::ask);
    rig.diskReads.forEach(Runnable::run);

    assertThat(copy.status()).isEqualTo(Status.BUSY);
    assertThat(rig.await(slow)).isInstanceOf(Answer.Limit.class).isEqualTo(rig.ask(put(7)));
  }

  @Test
  void aLookUpFromAnEarlierTermIsNotTrusted() {
    rig.slowDisk = true;
    List<Answer> stale = rig.send(put(7));
    rig.slowDisk = false;
    rig.ranges.getFirst().changeLeader(true);
    Answer first = rig.ask(put(7));
    manyChanges().forEach(rig::ask);
    rig.diskReads.forEach(Runnable::run);

    assertThat(rig.await(stale)).isEqualTo(first);
    assertThat(rig.usage().limit()).isEqualTo(LAST_SIZE);
  }

  @Test
  void aCopyIsNotAcknowledgedUntilEveryHolderObeys() {
    rig.split(2);
    rig.settle();
    rig.delivers = _ -> false;
    assertThat(rig.ask(put(7)).status()).isEqualTo(Status.UNKNOWN);
    assertThat(rig.ask(put(7)).status()).isEqualTo(Status.UNKNOWN);

    rig.delivers = _ -> true;
    assertThat(rig.ask(put(7)).status()).isEqualTo(Status.OK);
  }

  static Stream<Request.LimitChange> laterChanges() {
    return Stream.of(
        sized("tokens", 8), sized("tokens", 100), new Request.DeleteLimit(SHOP, "tokens", null, 0));
  }

  @ParameterizedTest
  @MethodSource("laterChanges")
  void aChangeThatWasHeldUpOnItsWayCannotUndoALaterOne(Request.LimitChange later) {
    Request heldUp = ticketed(sized("tokens", 7));
    assertThat(rig.ask(ticketed(later)).status()).isEqualTo(Status.OK);
    Answer limits = rig.ask(new Request.ListLimits(SHOP));

    assertThat(rig.ask(heldUp).status()).isEqualTo(Status.BUSY);
    assertThat(rig.ask(new Request.ListLimits(SHOP))).isEqualTo(limits);
  }

  @Test
  void aChangeWithoutATicketOvertakesOnItsOwnLimitAlone() {
    Request tokens = ticketed(sized("tokens", 7));
    Request seats = ticketed(sized("seats", 7));
    rig.put("tokens", 8);

    assertThat(rig.ask(tokens).status()).isEqualTo(Status.BUSY);
    assertThat(rig.ask(seats).status()).isEqualTo(Status.OK);
  }

  @Test
  void aPlanThatWasHeldUpCannotTakeTheDefaultFromALaterOne() {
    PlanChange heldUp = asDefault("old");
    assertThat(rig.ask(asDefault("new")).status()).isEqualTo(Status.OK);

    assertThat(rig.ask(heldUp).status()).isEqualTo(Status.BUSY);
    assertThat(rig.ask(asDefault("old")).status()).isEqualTo(Status.OK);
  }

  @Test
  void aPutThatWasHeldUpCannotUndoALaterApply() {
    rig.ask(PlanChange.put(Plan.of("pro", sized("tokens", 50).terms()), false, 0));
    rig.ask(WorkspaceChange.put(SHOP, WorkspaceEdit.NONE.onPlan("pro"), 0));
    Request heldUp = ticketed(sized("tokens", 7));
    rig.ask(PlanChange.put(Plan.of("pro", sized("tokens", 900).terms()), false, 0));
    rig.ask(PlanChange.apply("pro", 0));
    rig.pass(3_000);
    assertThat(rig.usage().limit()).isEqualTo(900);

    assertThat(rig.ask(heldUp).status()).isEqualTo(Status.BUSY);
  }

  private PlanChange asDefault(String name) {
    PlanChange put = PlanChange.put(Plan.of(name, sized("tokens", 7).terms()), true, 0);
    return put.withTicket(ticket(new Request.TakeTicket(put.workspace())));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void anOverrideThatWasHeldUpEndsWithItsLimit(int ranges) {
    LimitSpec each = LimitSpec.of("seats", PeriodKind.MONTH).withPer(Per.SUBJECT);
    var put = new Request.PutLimit(SHOP, "seats", each, 100, null, 0);
    var raise = new SetOverride(SHOP, Party.of("ann"), "seats", 9_000L, 0);
    var take = new Request.TakeTicket(SHOP, raise.party());
    rig.ask(put);
    if (ranges > 1) {
      rig.split(ranges);
      rig.settle();
    }
    Request heldUp = raise.withTicket(ticket(take));
    rig.ask(new Request.DeleteLimit(SHOP, "seats", null, 0));
    rig.ask(put);

    assertThat(rig.ask(heldUp).status()).isEqualTo(Status.BUSY);
    Request inTime = raise.withTicket(ticket(take));
    rig.ask(new Request.PutLimit(SHOP, "seats", each, 200, null, 0));
    assertThat(rig.ask(inTime).status()).isEqualTo(Status.OK);
  }

  private long ticket(Request.TakeTicket request) {
    return ((Answer.Ticket) rig.ask(request)).number();
  }

  @Test
  void aTicketIsGoodOnlyInTheTermThatGaveIt() {
    Request.LimitChange heldUp = ticketed(sized("tokens", 7));
    assertThat(rig.ask(heldUp.withTicket(heldUp.ticket() + 1)).status()).isEqualTo(Status.BUSY);
    rig.ranges.getFirst().changeLeader(true);

    assertThat(rig.ask(heldUp).status()).isEqualTo(Status.BUSY);
    assertThat(rig.ask(ticketed(heldUp)).status()).isEqualTo(Status.OK);
  }

  @Test
  void aLimitWhoseLastTicketIsForgottenStillRefusesAnEarlierOne() {
    Request heldUp = ticketed(sized("tokens", 7));
    rig.put("tokens", 8);
    for (int i = 0; i < 20_000; i++) {
      rig.ask(new Request.DeleteLimit(SHOP, "other" + i, null, 0));
    }

    assertThat(rig.ask(heldUp).status()).isEqualTo(Status.BUSY);
  }

  @ParameterizedTest
  @CsvSource({"30, 0", "400, 0", "400, 500", "3000, 500"})
  void aFarCallerGetsATurnBesideANearOneThatKeepsChanging(int roundTripMs, int pauseMs) {
    assertThat(farChange(roundTripMs, pauseMs)).isEqualTo(Status.BUSY);
    assertThat(farChange(roundTripMs, pauseMs)).isEqualTo(Status.BUSY);
    assertThat(farChange(roundTripMs, pauseMs)).isEqualTo(Status.OK);

    assertThat(rig.usage().limit()).isEqualTo(7);
    assertThat(nearChange()).isEqualTo(Status.OK);
  }

  @Test
  void eachOfSeveralFarCallersGetsATurnBesideANearOne() {
    int[] roundTripsMs = {150, 400, 1_000};
    Request[] changes = new Request[roundTripsMs.length];
    boolean[] made = new boolean[roundTripsMs.length];
    for (int passed = 0; passed <= 30_000; passed += 10) {
      changeFromNearFor(10);
      for (int i = 0; i < changes.length; i++) {
        if (passed % (2 * roundTripsMs[i]) == 0) {
          changes[i] = ticketed(sized("tokens", 7));
        } else if (passed % roundTripsMs[i] == 0) {
          made[i] |= rig.ask(changes[i]).status() == Status.OK;
        }
      }
    }

    assertThat(made).containsOnly(true);
  }

  @ParameterizedTest
  @ValueSource(ints = {210, 250, 390})
  void aFarCallerGetsATurnBesideOnesThatAreOverHalfAsFar(int nearMs) {
    int farMs = 400;
    Deque<Request> nearUnderWay = new ArrayDeque<>();
    List<Status> farAnswers = new ArrayList<>();
    Request far = ticketed(sized("tokens", 7));
    for (int passed = 10; passed <= 20 * farMs; passed += 10) {
      rig.pass(10);
      nearUnderWay.add(ticketed(sized("tokens", 1_000)));
      if (passed > nearMs) {
        rig.ask(nearUnderWay.remove());
      }
      if (passed % (2 * farMs) == farMs) {
        farAnswers.add(rig.ask(far).status());
      } else if (passed % (2 * farMs) == 0) {
        far = ticketed(sized("tokens", 7));
      }
    }

    assertThat(farAnswers).hasSize(10).contains(Status.OK);
  }

  @Test
  void aTurnThatIsNotTakenEndsAndLetsNoOvertakenChangeIn() {
    Request heldUp = ticketed(sized("tokens", 9));
    farChange(400, 0);
    farChange(400, 0);
    assertThat(nearChange()).isEqualTo(Status.BUSY);
    assertThat(rig.ask(ticketed(sized("seats", 7))).status()).isEqualTo(Status.OK);
    assertThat(rig.ask(heldUp).status()).isEqualTo(Status.BUSY);

    rig.pass(2_200);

    assertThat(nearChange()).isEqualTo(Status.OK);
  }

  @Test
  void changesThatWereHeldUpTogetherKeepNoTurn() {
    Request first = ticketed(sized("tokens", 7));
    Request second = ticketed(sized("tokens", 8));
    changeFromNearFor(1_000);
    rig.ask(first);
    rig.pass(10);
    rig.ask(second);

    assertThat(nearChange()).isEqualTo(Status.OK);
  }

  /** Begins when the leader has answered that caller's last attempt. */
  private Status farChange(int roundTripMs, int pauseMs) {
    changeFromNearFor(roundTripMs + pauseMs);
    Request change = ticketed(sized("tokens", 7));
    changeFromNearFor(roundTripMs);
    return rig.ask(change).status();
  }

  private void changeFromNearFor(int millis) {
    for (int passed = 0; passed < millis; passed += 10) {
      rig.pass(10);
      nearChange();
    }
  }

  private Status nearChange() {
    return rig.ask(ticketed(sized("tokens", 1_000))).status();
  }

  private Request.LimitChange ticketed(Request.LimitChange change) {
    return change.withTicket(ticket(new Request.TakeTicket(SHOP)));
  }

  private static List<Request> manyChanges() {
    return LongStream.rangeClosed(1_000, LAST_SIZE).mapToObj(LateChangeTest::put).toList();
  }

  /** The size is its change id too. */
  private static Request put(long size) {
    return new Request.PutLimit(
        SHOP, "tokens", LimitSpec.of("tokens", PeriodKind.MONTH), size, null, size);
  }

  private static Request.PutLimit sized(String name, long size) {
    return new Request.PutLimit(SHOP, name, LimitSpec.of(name, PeriodKind.MONTH), size, null, 0);
  }

  private static Request.PutLimit monthlyIn(String zone) {
    long anchorMs = Instant.parse("2026-02-28T23:00:00Z").toEpochMilli();
    LimitSpec spec = new LimitSpec("seats", PeriodKind.MONTH, zone, anchorMs);
    return new Request.PutLimit(SHOP, "seats", spec, 7, null, 0).withKey("k");
  }
}
