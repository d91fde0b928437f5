package io.tallyhall.range;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.ListSubjects;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.Request;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.Status;
import io.tallyhall.api.SubjectKey;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Limits for each subject and member: the hard cases. {@link SubjectsModelTest} has the rest. */
class SubjectsTest {
  private static final long HOUR_MS = 3_600_000;
  private static final long DAY_MS = 24 * HOUR_MS;
  private static final LimitSpec DAILY =
      LimitSpec.of("tokens", PeriodKind.DAY).withPer(Per.SUBJECT);

  private Rig rig = rig(1_000_000, 4);
  private final Party ann = partyIn(2, "ann");
  private final Party bob = partyIn(3, "bob");

  private static Rig rig(long pooled, int ways) {
    Rig made = Rig.withLimit(pooled, ways);
    made.ask(new Request.PutLimit(Rig.SHOP, "each", DAILY, 10, null, 0));
    return made;
  }

  private Party partyIn(int range, String name) {
    return IntStream.range(0, 1_000)
        .mapToObj(i -> Party.of(name + i))
        .filter(it -> rig.ranges.get(range).bounds.contains(it.positionIn(Rig.SHOP)))
        .findFirst()
        .orElseThrow();
  }

  private static Request.Decide charge(String key, long amount, Party party) {
    return Request.Decide.charge(Rig.SHOP, key, Rig.tokens(amount)).by(party);
  }

  private static Request.Decide reserve(String key, long amount, long ttlMs, Party party) {
    return Request.Decide.reserve(Rig.SHOP, key, Rig.tokens(amount), ttlMs).by(party);
  }

  @Test
  void aSubjectsHoldsNameNoLimitOfAnotherMember() {
    rig.ask(new Request.PutLimit(Rig.SHOP, "keys", DAILY.withPer(Per.MEMBER), 10, null, 0));
    Party one = Party.of(ann.subject(), "one");
    rig.ask(reserve("own", 1, HOUR_MS, one));
    rig.ask(reserve("beside", 2, HOUR_MS, Party.of(ann.subject(), "two")));
    rig.ask(reserve("of bob", 3, HOUR_MS, Party.of(bob.subject(), "one")));

    var page = (Answer.Holds) rig.ask(Request.ListHolds.of(Rig.SHOP, one, 10));
    assertThat(page.holds())
        .map(it -> it.key() + " " + new TreeSet<>(requireNonNull(it.limits())))
        .containsExactlyInAnyOrder("own [each, keys, tokens]", "beside [each, tokens]");
  }

  private Status status(Request request) {
    return rig.ask(request).status();
  }

  private void resize(long size) {
    rig.ask(new Request.PutLimit(Rig.SHOP, "each", DAILY, size, null, 0));
  }

  private LimitUsage usage(Party party) {
    return usage(party, null);
  }

  private LimitUsage usage(Party party, @Nullable Long atMs) {
    return ((Answer.Usage) rig.ask(new ReadSubject(Rig.SHOP, party, atMs))).limits().getFirst();
  }

  @Test
  void growingAHoldRepaysNoOverage() {
    LimitSpec soft = DAILY.withSoft(true);
    rig.ask(new Request.PutLimit(Rig.SHOP, "each", soft, 1_000, null, 0).replacing());
    status(reserve("stream", 10, HOUR_MS, ann));
    rig.pass(100);
    rig.ask(new Request.PutLimit(Rig.SHOP, "each", soft, 100, null, 0));
    status(charge("work", 600, ann));
    status(
        Request.Decide.report(Rig.SHOP, "stream", Rig.tokens(0), HOUR_MS)
            .growingTo(Rig.tokens(510)));
    LimitUsage usage = usage(ann);
    assertThat(List.of(usage.used(), usage.held(), usage.overage()))
        .containsExactly(100L, 510L, 500L);
  }

  @Test
  void lateWorkThatNoLimitWouldCountIsRefused() {
    rig = Rig.withLimit(1_000, 1);
    rig.reserve("stream", 10, 1_000);
    rig.pass(2_000);
    rig.ask(new Request.PutLimit(Rig.SHOP, "tokens", DAILY, 1_000, null, 0).replacing());
    assertThat(status(Request.Decide.report(Rig.SHOP, "stream", Rig.tokens(600), 1_000)))
        .isEqualTo(Status.NO_LIMIT);
  }

  @Test
  void aCheckIsNotDatedBeforeThePeriodInWhichItFitted() {
    long endMs = usage(ann).periodEndMs();
    status(charge("all", 10, ann));
    rig.skipTo(endMs);
    List<Answer> answers = rig.send(Request.Decide.check(Rig.SHOP, Rig.tokens(5)).by(ann));
    while (rig.hops.isEmpty()) {
      rig.step();
    }
    // Home's clock is behind.
    rig.skipTo(endMs - 5);

    assertThat(rig.await(answers).status()).isEqualTo(Status.BUSY);
  }

  @Test
  void anOverrideWaitsForTheWorkOfAnExpiredHold() {
    rig.ask(new Request.PutLimit(Rig.SHOP, "each", DAILY.withSoft(true), 10, null, 0).replacing());
    String key = SubjectKey.of(ann, "k");
    status(reserve(key, 10, 1_000, ann));
    rig.ask(Request.Decide.report(Rig.SHOP, key, Rig.tokens(6), 1_000));
    rig.put("tokens", 0);
    rig.delivers = _ -> false;
    rig.pass(2_000);

    var cut = new SetOverride(Rig.SHOP, ann, "each", 2L, 1);
    assertThat(status(cut)).isEqualTo(Status.BUSY);
    rig.delivers = _ -> true;
    rig.pass(1_000);
    assertThat(status(cut)).isEqualTo(Status.OK);
    assertThat(usage(ann).used()).isEqualTo(6);
  }

  @Test
  void twoSubjectsThatRaceForOneKeyAreChargedOnce() {
    String key = rig.keyIn(1);
    List<Answer> first = rig.send(charge(key, 3, ann));
    List<Answer> second = rig.send(charge(key, 3, bob));

    assertThat(rig.await(first).status()).isEqualTo(Status.ALLOWED);
    assertThat(rig.await(second).status()).isEqualTo(Status.MISMATCH);
    assertThat(List.of(rig.usage().used(), usage(ann).used(), usage(bob).used()))
        .containsExactly(3L, 3L, 0L);
  }

  @Test
  void aFinishOnlyResendVoidsAKeyThatWasOnlyBound() {
    Request.Decide charge = charge(rig.keyIn(1), 3, ann);
    List<Answer> original = rig.send(charge);
    rig.step();
    Runnable secondHalf = rig.hops.remove();

    assertThat(status(charge.asFinishOnly())).isEqualTo(Status.VOIDED);
    secondHalf.run();
    assertThat(rig.await(original).status()).isEqualTo(Status.VOIDED);
    assertThat(usage(ann).used()).isZero();
  }

  @Test
  void oneRangeBindsAndDecidesInOneEntry() {
    rig = rig(1_000, 1);
    int before = rig.entriesLogged;

    assertThat(status(charge("k", 3, ann))).isEqualTo(Status.ALLOWED);
    assertThat(rig.entriesLogged - before).isEqualTo(1);
  }

  @Test
  void aSplitAheadOfTheBindingTurnsItsDecisionDownToo() {
    Party atHome = partyIn(0, "cy");
    String key = rig.keyIn(3);
    rig = rig(1_000, 1);
    rig.split(4);

    assertThat(status(charge(key, 3, atHome))).isEqualTo(Status.ALLOWED);
    assertThat(status(charge(key, 3, bob))).isEqualTo(Status.MISMATCH);
  }

  @Test
  void aRefusedRequestBindsNothing() {
    rig.ask(new Request.PutLimit(Rig.SHOP, "keys", DAILY.withPer(Per.MEMBER), 5, null, 0));

    assertThat(rig.ask(charge("k", 1, Party.NONE)))
        .asString()
        .contains("INVALID", "subject is required");
    assertThat(rig.ask(charge("k", 1, ann))).asString().contains("INVALID", "member is required");
    assertThat(status(charge("k", 1, Party.of("dee", "laptop")))).isEqualTo(Status.ALLOWED);
  }

  @Test
  void aRequestWaitsForASiblingWhoseClaimIsThenDenied() {
    rig = rig(7, 4);
    rig.delivers = _ -> false;
    List<Answer> large = rig.send(charge(SubjectKey.of(ann, "large"), 8, ann));
    rig.pass(20);
    rig.delivers = sent -> !sent.to().equals(Position.home(Rig.SHOP));
    List<Answer> small = rig.send(charge(SubjectKey.of(ann, "small"), 3, ann));
    rig.pass(20);
    assertThat(((RangeMachine) rig.ranges.get(2).machine).hasPendingClaims()).isTrue();
    assertThat(small).isEmpty();
    rig.delivers = _ -> true;

    assertThat(((Answer.Denied) rig.await(large)).limit()).isEqualTo("tokens");
    assertThat(rig.await(small).status()).isEqualTo(Status.ALLOWED);
    rig.assertSound();
  }

  @Test
  void aNewLeaderCountsTheClaimsThatItInherits() {
    rig = rig(30, 4);
    rig.delivers = _ -> false;
    rig.send(charge(SubjectKey.of(ann, "claimed"), 10, ann));
    rig.settle();
    rig.ranges.get(2).changeLeader(true);

    assertThat(status(new ReadSubject(Rig.SHOP, ann, null))).isEqualTo(Status.BUSY);
    assertThat(status(charge(SubjectKey.of(ann, "more"), 1, ann))).isEqualTo(Status.BUSY);
    rig.delivers = _ -> true;
    rig.pass(1_000);
    assertThat(usage(ann).used()).isEqualTo(10);
    rig.assertSound();
  }

  @Test
  void aLongHoldsBindingIsRememberedFromItsEnd() {
    String key = rig.keyIn(1);
    rig.ask(reserve(key, 3, 60_000, ann));
    rig.ask(Request.Decide.extend(Rig.SHOP, key, 20 * HOUR_MS));
    rig.forget(key);
    rig.ranges.get(1).changeLeader(true);

    assertThat(((Answer.Found) rig.ask(Request.Decide.lookup(Rig.SHOP, key))).party())
        .isEqualTo(ann);
    rig.skipTo(Rig.START_MS + 21 * HOUR_MS);
    rig.charge(rig.keyIn(1), 0);
    rig.pass(1_000);
    assertThat(rig.storedAtMs(key)).isGreaterThan(Rig.START_MS + 20 * HOUR_MS);
    assertThat(((RangeMachine) rig.ranges.get(1).machine).ledger().state().pinnedBindings().size())
        .isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aLongHoldsBindingLeavesTheHeapWhenItsKeyEnds(int range) {
    List<String> keys = IntStream.range(0, 4).mapToObj(_ -> rig.keyIn(range)).toList();
    assertThat(keys.stream().map(key -> status(reserve(key, 3, DAY_MS, ann))))
        .containsExactly(Status.ALLOWED, Status.ALLOWED, Status.ALLOWED, Status.DENIED);
    rig.skipTo(Rig.START_MS + 2 * HOUR_MS);
    status(Request.Decide.commit(Rig.SHOP, keys.get(0), Rig.tokens(1)));
    status(Request.Decide.release(Rig.SHOP, keys.get(1)));
    status(Request.Decide.report(Rig.SHOP, keys.get(2), Rig.tokens(1), DAY_MS));

    var pins = ((RangeMachine) rig.ranges.get(range).machine).ledger().state().pinnedBindings();
    assertThat(keys)
        .filteredOn(key -> pins.get(Position.of(Rig.SHOP, key)) != null)
        .containsExactly(keys.get(2));
    assertThat(rig.storedAtMs(keys.get(0))).isGreaterThanOrEqualTo(Rig.START_MS + 2 * HOUR_MS);
    assertThat(keys).allMatch(key -> status(charge(key, 1, bob)) == Status.MISMATCH);
    rig.assertSound();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aReleaseThatHomeJudgesUnpinsItsBinding(int range) {
    LimitSpec sliding = LimitSpec.of("tokens", PeriodKind.MINUTE).withSliding(true);
    rig.ask(new Request.PutLimit(Rig.SHOP, "rate", sliding, 100, null, 0));
    String key = rig.keyIn(range);
    status(reserve(key, 3, DAY_MS, ann));
    assertThat(isPinnedAfter(Request.Decide.release(Rig.SHOP, key), range)).isFalse();
    rig.assertSound();
  }

  @ParameterizedTest
  @CsvSource({"1, true", "1, false", "2, true", "2, false"})
  void aResendPinsTheBindingOnlyWhileItsHoldIsOpen(int range, boolean commits) {
    String key = rig.keyIn(range);
    List<Request.Decide> resends =
        List.of(
            reserve(key, 3, DAY_MS, ann),
            reserve(key, 4, DAY_MS, ann),
            Request.Decide.extend(Rig.SHOP, key, DAY_MS),
            Request.Decide.report(Rig.SHOP, key, Amounts.of("other", 1), DAY_MS),
            Request.Decide.report(Rig.SHOP, key, Rig.tokens(1), DAY_MS));
    assertThat(resends).allMatch(call -> isPinnedAfter(call, range));
    status(
        commits
            ? Request.Decide.commit(Rig.SHOP, key, Rig.tokens(1))
            : Request.Decide.release(Rig.SHOP, key));
    assertThat(resends).noneMatch(call -> isPinnedAfter(call, range));
    rig.assertSound();
  }

  private boolean isPinnedAfter(Request.Decide call, int range) {
    rig.ask(call);
    rig.pass(100);
    var pins = ((RangeMachine) rig.ranges.get(range).machine).ledger().state().pinnedBindings();
    return pins.get(Position.of(Rig.SHOP, call.key())) != null;
  }

  @Test
  void usedDoesNotFallWhenARaiseIsTakenBack() {
    rig.ask(Request.Decide.record(Rig.SHOP, "k", Rig.tokens(25)).by(ann));
    resize(20);
    assertThat(usage(ann))
        .extracting(LimitUsage::used, LimitUsage::overage)
        .containsExactly(20L, 5L);
    resize(4);
    assertThat(usage(ann))
        .extracting(LimitUsage::limit, LimitUsage::used, LimitUsage::nextLimit)
        .containsExactly(20L, 20L, 4L);
  }

  @Test
  void theLastPeriodKeepsTheSizeThatItEndedWith() {
    rig.ask(charge("k", 2, ann));
    resize(7);
    rig.ask(new SetOverride(Rig.SHOP, bob, "each", 50L, 0));
    rig.skipTo(Rig.START_MS + DAY_MS + 1);
    resize(5);
    resize(3);
    rig.ask(new SetOverride(Rig.SHOP, bob, "each", null, 0));

    assertThat(usage(ann, Rig.START_MS))
        .extracting(LimitUsage::limit, LimitUsage::used, LimitUsage::closed)
        .containsExactly(7L, 2L, true);
    assertThat(List.of(usage(bob, Rig.START_MS).limit(), usage(bob).limit()))
        .containsExactly(50L, 3L);
    assertThat(status(new ReadSubject(Rig.SHOP, ann, Rig.START_MS - 1))).isEqualTo(Status.INVALID);
  }

  @Test
  void theSizeOfAReplacementThatCountedFromZeroRepaysNoOverage() {
    status(Request.Decide.record(Rig.SHOP, "work", Rig.tokens(17)).by(ann));
    LimitSpec moved = DAILY.withCalendar("UTC", 5_000L);
    rig.ask(new Request.PutLimit(Rig.SHOP, "each", moved, 20, null, 0).replacing());
    assertThat(usage(ann).used()).isZero();
    rig.pass(7_000);

    rig.ask(new Request.PutLimit(Rig.SHOP, "each", DAILY, 12, null, 0).replacing());

    assertThat(usage(ann))
        .extracting(LimitUsage::limit, LimitUsage::used, LimitUsage::overage)
        .containsExactly(12L, 12L, 5L);
  }

  @Test
  void anOverrideOutlastsANewAnchorButNotADeletion() {
    rig.ask(new SetOverride(Rig.SHOP, ann, "each", 50L, 0));
    var moved =
        new Request.PutLimit(Rig.SHOP, "each", DAILY.withCalendar("UTC", 5_000L), 10, null, 0);
    rig.ask(moved.replacing());
    assertThat(usage(ann).limit()).isEqualTo(50);

    rig.pass(10);
    rig.ask(new Request.DeleteLimit(Rig.SHOP, "each", null, 0));
    rig.ask(moved);
    assertThat(usage(ann).limit()).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLastPeriodKeepsAnOverrideOfALimitThatWasPutAgain(boolean deletedInIt) {
    rig.ask(new SetOverride(Rig.SHOP, ann, "each", 50L, 0));
    rig.ask(new Request.PutLimit(Rig.SHOP, "other", DAILY, 99, null, 0));
    long chargedAtMs = ((Answer.Allowed) rig.ask(charge("a", 30, ann))).decidedAtMs();
    if (deletedInIt) {
      rig.ask(new Request.DeleteLimit(Rig.SHOP, "each", null, 0));
    }
    rig.skipTo(chargedAtMs + DAY_MS);
    rig.ask(new Request.DeleteLimit(Rig.SHOP, "each", null, 0));
    rig.ask(new SetOverride(Rig.SHOP, ann, "other", 98L, 0));
    resize(10);
    rig.ask(new SetOverride(Rig.SHOP, ann, "other", 97L, 0));

    assertThat(usage(ann).limit()).isEqualTo(10);
    assertThat(usage(ann, chargedAtMs).limit()).isEqualTo(50);
  }

  @Test
  void anOverrideThatEndsUnderAnotherAnchorStaysInTheLastPeriodAndNeverComesBack() {
    rig.ask(new SetOverride(Rig.SHOP, ann, "each", 50L, 0));
    long chargedAtMs = ((Answer.Allowed) rig.ask(charge("a", 30, ann))).decidedAtMs();
    long endMs = usage(ann).periodEndMs();
    rig.skipTo(endMs + HOUR_MS);
    LimitSpec earlier = DAILY.withCalendar("UTC", endMs - HOUR_MS);
    rig.ask(new Request.PutLimit(Rig.SHOP, "each", earlier, 10, null, 0).replacing());
    rig.ask(new SetOverride(Rig.SHOP, ann, "each", null, 0));
    rig.pass(10);
    rig.ask(new Request.PutLimit(Rig.SHOP, "each", DAILY, 10, null, 0).replacing());
    rig.ask(new Request.PutLimit(Rig.SHOP, "other", DAILY, 99, null, 0));

    assertThat(usage(ann, chargedAtMs).limit()).isEqualTo(50);
    for (long hours = 2; hours < 80; hours += 6) {
      rig.skipTo(endMs + hours * HOUR_MS);
      rig.ask(new SetOverride(Rig.SHOP, ann, "other", hours, 0));
      assertThat(usage(ann).limit()).isEqualTo(10);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void manySubjectsCallForASplitButOneSubjectsMembersDoNot(boolean areMembers) {
    rig = Rig.withLimit(1_000_000, 1);
    rig.ask(new Request.PutLimit(Rig.SHOP, "each", DAILY.withPer(Per.MEMBER), 10, null, 0));
    for (int i = 0; i < 12_000; i++) {
      rig.send(charge("k" + i, 1, areMembers ? Party.of("team", "m" + i) : Party.of("s" + i, "m")));
      if (i % 100 == 99) {
        rig.pass(1);
      }
    }

    assertThat(rig.usedBytes()).isGreaterThan(500_000);
    assertThat(rig.service.led(rig.ranges.getFirst().id).subjectsMidpoint(300_000).isEmpty())
        .isEqualTo(areMembers);
  }

  @Test
  void aRaiseRepaysOverageEvenIfItIsCutBeforeTheSubjectCallsAgain() {
    Party cy = partyIn(1, "cy");
    rig.ask(new SetOverride(Rig.SHOP, bob, "each", 12L, 0));
    for (Party party : List.of(ann, bob, cy)) {
      rig.ask(Request.Decide.record(Rig.SHOP, "of " + party, Rig.tokens(30)).by(party));
    }
    resize(25);
    rig.ask(new SetOverride(Rig.SHOP, cy, "each", 1L, 0));
    resize(50);
    resize(20);
    resize(5);
    rig.ranges.forEach(range -> range.changeLeader(true));
    rig.ask(Request.Decide.record(Rig.SHOP, "later", Rig.tokens(7)).by(ann));

    assertThat(List.of(usage(ann), usage(bob), usage(cy)))
        .extracting(it -> List.of(it.used(), it.overage()))
        .containsExactly(List.of(30L, 7L), List.of(12L, 18L), List.of(25L, 5L));
  }

  @Test
  void aLateCopyOfAnOverrideUndoesNoLaterOne() {
    var first = new SetOverride(Rig.SHOP, ann, "each", 50L, 1);
    rig.ask(first);
    rig.ask(new SetOverride(Rig.SHOP, ann, "each", 60L, 2));
    rig.ask(first);

    assertThat(usage(ann).limit()).isEqualTo(60);
  }

  @Test
  void aRowIsDroppedOnceItCannotBeRead() {
    rig = rig(1_000, 1);
    rig.ask(charge("a", 1, ann));
    rig.ask(new SetOverride(Rig.SHOP, bob, "each", 50L, 0));
    rig.skipTo(Rig.START_MS + 20 * DAY_MS);
    rig.usage();
    rig.pass(1_000);

    var page = (Answer.Subjects) rig.ask(new ListSubjects(Rig.SHOP, Position.home(Rig.SHOP), 10));
    assertThat(page.subjects()).extracting(Answer.Subject::name).containsExactly(bob.subject());
    rig.assertSound();
  }

  @Test
  void holdsInEveryMinuteDoNotOutgrowARow() {
    rig = rig(1_000_000, 1);
    resize(100_000);
    for (int i = 0; i < 4; i++) {
      rig.ask(
          new Request.PutLimit(
              Rig.SHOP,
              "m" + i,
              LimitSpec.of("tokens", PeriodKind.MINUTE).withPer(Per.SUBJECT),
              5,
              null,
              0));
    }
    for (int minute = 0; minute < 600; minute++) {
      rig.skipTo(Rig.START_MS + minute * 60_000L);
      assertThat(status(reserve("k" + minute, 1, DAY_MS, ann))).isEqualTo(Status.ALLOWED);
    }

    assertThat(status(Request.Decide.commit(Rig.SHOP, "k0", Rig.tokens(2))))
        .isEqualTo(Status.COMMITTED);
    assertThat(usage(ann)).extracting(LimitUsage::used, LimitUsage::held).containsExactly(2L, 599L);
  }

  @Test
  void whenMemoryIsShortOnlyNewSubjectsAreRefused() {
    rig = rig(1_000_000, 1);
    rig.budgetBytes = 1 << 20;
    rig.pass(20);
    int subjects = 0;
    while (subjects < 20_000
        && status(charge("k" + subjects, 1, Party.of("u" + subjects))) == Status.ALLOWED) {
      subjects++;
    }

    assertThat(subjects).isBetween(3_000, 10_000);
    assertThat(status(charge("again", 1, Party.of("u0")))).isEqualTo(Status.ALLOWED);
    assertThat(status(reserve("held", 1, 60_000, Party.of("u1")))).isEqualTo(Status.ALLOWED);
  }

  @Test
  void nothingOfItIsLoggedBeforeFormat6() {
    rig = Rig.withLimit(1_000, 1, 5);

    assertThat(status(new Request.PutLimit(Rig.SHOP, "each", DAILY, 10, null, 0)))
        .isEqualTo(Status.BUSY);
    assertThat(status(charge("k", 1, ann))).isEqualTo(Status.BUSY);
    assertThat(status(new SetOverride(Rig.SHOP, ann, "tokens", 5L, 1))).isEqualTo(Status.BUSY);
  }
}
