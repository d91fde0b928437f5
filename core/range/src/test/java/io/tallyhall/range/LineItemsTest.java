package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.FeedPage;
import io.tallyhall.api.FeedRestore;
import io.tallyhall.api.FeedRow;
import io.tallyhall.api.FeedSelection;
import io.tallyhall.api.HistoryPage;
import io.tallyhall.api.HistorySum;
import io.tallyhall.api.Labels;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Party;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.ReadFeed;
import io.tallyhall.api.ReadHistory;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.ledger.command.LostKeys;
import io.tallyhall.ledger.command.RestoreItem;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LineItemsTest {
  private static final Labels LARGE = Labels.of("model", "large");
  private static final long HOUR_MS = 3_600_000;

  private Rig rig = new Rig();
  private @Nullable String cursor;
  private long completeThroughMs;

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void eachBillIsOneRowAndTheyAddUpToTheInvoice(int ways) {
    itemise(100, ways);
    rig.ask(
        Request.Decide.charge(SHOP, "charged", tokens(10))
            .labelled(LARGE)
            .by(Party.of("team", "ann")));
    rig.charge("denied", 1_000);
    rig.reserve("released", 5, 1_000);
    rig.ask(Request.Decide.release(SHOP, "released"));
    rig.reserve("expired", 5, 1_000);
    rig.ask(Request.Decide.reserve(SHOP, "stream", tokens(5), 1_000).labelled(LARGE));
    rig.ask(Request.Decide.report(SHOP, "stream", tokens(3), 1_000));
    assertThat(follow())
        .extracting(
            FeedRow::key, FeedRow::amounts, FeedRow::subject, FeedRow::member, FeedRow::labels)
        .containsExactly(tuple("charged", tokens(10), "team", "ann", LARGE));

    rig.pass(3_000);
    rig.ask(Request.Decide.finalReport(SHOP, "stream", tokens(7)));
    rig.ask(Request.Decide.record(SHOP, "recorded", tokens(200)));

    assertThat(follow())
        .extracting(FeedRow::key, FeedRow::amounts, FeedRow::labels)
        .containsExactlyInAnyOrder(
            tuple("stream", tokens(3), LARGE),
            tuple("stream", tokens(4), LARGE),
            tuple("recorded", tokens(200), Labels.NONE));
    assertThat(rig.usage().used() + rig.usage().overage()).isEqualTo(217);
    assertThat(history(ReadHistory.Step.HOUR, "model"))
        .containsExactlyInAnyOrder(row(0, LARGE, 17), row(0, Labels.NONE, 200));
    rig.assertSound();
  }

  @Test
  void otherLabelsAreAMismatchOnlyUnderAnItemisedKey() {
    rig = Rig.withLimit(100, 1);
    rig.ask(Request.Decide.charge(SHOP, "before", tokens(1)).labelled(LARGE));
    setItemise(true);
    rig.ask(Request.Decide.charge(SHOP, "charge", tokens(1)).labelled(LARGE));
    rig.ask(Request.Decide.charge(SHOP, "denied", tokens(500)).labelled(LARGE));
    rig.ask(Request.Decide.reserve(SHOP, "hold", tokens(1), 60_000).labelled(LARGE));
    setItemise(false);
    rig.charge("after", 1);

    assertThat(rig.charge("before", 1).status()).isEqualTo(Status.ALLOWED);
    assertThat(
            List.of(
                rig.charge("charge", 1), rig.charge("denied", 500), rig.reserve("hold", 1, 60_000)))
        .extracting(Answer::status)
        .containsOnly(Status.MISMATCH);
    rig.ask(Request.Decide.commit(SHOP, "hold", Amounts.NONE));
    assertThat(follow()).extracting(FeedRow::key).containsExactlyInAnyOrder("charge", "hold");
  }

  @Test
  void theCursorWaitsForAClaimThatWillBeStoredUnderAnEarlierTime() {
    itemise(1_000, 2);
    String key = rig.keyIn(1);
    long claimedAtMs = rig.millis();
    rig.delivers = _ -> false;
    rig.send(Request.Decide.charge(SHOP, key, tokens(600)));
    rig.pass(2_000);
    assertThat(follow()).isEmpty();
    assertThat(completeThroughMs).isLessThanOrEqualTo(claimedAtMs);

    rig.delivers = _ -> true;
    rig.pass(2_000);

    assertThat(follow())
        .extracting(FeedRow::key, FeedRow::decidedAtMs)
        .containsExactly(tuple(key, claimedAtMs));
  }

  @ParameterizedTest
  @CsvSource({"BILLED, false", "BILLED, true", "REFUNDED, false", "REFUNDED, true"})
  void aRowThatAnOutageDelaysIsMadeBeforeItsPeriodIsFinal(FeedRow.Type type, boolean newLeaders) {
    itemise(1_000, 2);
    LimitSpec minute = LimitSpec.of("tokens", PeriodKind.MINUTE);
    rig.ask(new Request.PutLimit(SHOP, "minute", minute, 1_000, null, 77));
    rig.pass(1_000);
    String key = rig.keyIn(1);
    Request delayed = Request.Decide.charge(SHOP, key, tokens(600));
    if (type == FeedRow.Type.REFUNDED) {
      rig.ask(delayed);
      delayed = Request.Decide.refund(SHOP, key, Amounts.NONE);
    }
    follow();
    long claimedAtMs = rig.millis();
    rig.delivers = message -> !ClaimsTest.isVerdicts(message);
    rig.send(delayed);
    rig.pass(130_000);
    if (newLeaders) {
      rig.ranges.forEach(range -> range.changeLeader(true));
    }
    assertThat(follow()).isEmpty();
    assertThat(isFinal(claimedAtMs)).isFalse();

    rig.delivers = _ -> true;
    for (int reads = 0; !isFinal(claimedAtMs); reads++) {
      assertThat(reads).isLessThan(1_000);
      rig.pass(10);
    }
    long sawFinalAtMs = rig.millis();
    List<FeedRow> rows = new ArrayList<>();
    while (completeThroughMs <= sawFinalAtMs) {
      rows.addAll(next(FeedSelection.ALL).rows());
      rig.pass(1);
    }

    assertThat(rows)
        .extracting(FeedRow::type, FeedRow::key, FeedRow::decidedAtMs)
        .containsExactly(tuple(type, key, claimedAtMs));
    assertThat(follow()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"charge, 2000", "charge, 13000", "commit, 2000", "commit, 13000"})
  void completeThroughWaitsForAnAnsweredBillWhoseCopyWasLost(String call, long outageMs) {
    itemise(1_000, 2);
    String key = rig.keyIn(1);
    Request bill = Request.Decide.charge(SHOP, key, tokens(600));
    if (call.equals("commit")) {
      rig.reserve(key, 1, 60_000);
      bill = Request.Decide.commit(SHOP, key, tokens(600));
    }
    follow();
    List<Answer> answers = rig.send(bill);
    while (answers.isEmpty() && rig.step()) {}
    assertThat(answers.getFirst().status()).isIn(Status.ALLOWED, Status.COMMITTED);
    long answeredAtMs = rig.millis();
    rig.ranges.get(1).changeLeader(false);
    rig.delivers = _ -> false;
    rig.pass(outageMs);
    List<FeedRow> rows = new ArrayList<>(next(FeedSelection.ALL).rows());
    rig.delivers = _ -> true;
    rig.pass(1_500);
    rig.split(8);
    rig.settle();

    for (int pages = 0; completeThroughMs <= answeredAtMs; pages++) {
      assertThat(pages).isLessThan(100);
      rows.addAll(next(FeedSelection.ALL).rows());
    }

    assertThat(rows).extracting(FeedRow::key).containsExactly(key);
    assertThat(follow()).isEmpty();
  }

  @Test
  void aSplitAndANewLeaderInMidPassLoseAndRepeatNothing() {
    itemise(1_000, 1);
    List<String> keys = chargeMany(60);
    rig.pass(200);
    List<FeedRow> rows = new ArrayList<>();
    while (rows.isEmpty()) {
      rows.addAll(next(FeedSelection.ALL).rows());
    }
    rig.split(8);
    rig.settle();
    rig.ranges.forEach(range -> range.changeLeader(true));
    rows.addAll(follow());

    assertThat(rows).extracting(FeedRow::key).containsExactlyInAnyOrderElementsOf(keys);
    assertThat(history(ReadHistory.Step.DAY)).containsExactly(row(0, Labels.NONE, 60));
  }

  @Test
  void aRowAtTheEndOfASpanComesOnce() {
    itemise(1_000, 1);
    rig.charge("k", 1);
    long chargedAtMs = rig.millis();
    rig.pass(100);
    List<FeedRow> rows = new ArrayList<>();
    while (completeThroughMs < chargedAtMs) {
      rows.addAll(next(FeedSelection.ALL).rows());
    }
    assertThat(completeThroughMs).isEqualTo(chargedAtMs);
    rows.addAll(follow());

    assertThat(rows).hasSize(1);
  }

  @Test
  void partsShareTheRowsAndNoCursor() {
    itemise(1_000, 4);
    List<String> keys = chargeMany(60);
    List<FeedRow> rows = new ArrayList<>();
    for (int part = 1; part <= 3; part++) {
      cursor = null;
      assertThat(rows.addAll(follow(new FeedSelection(SHOP, part, 3)))).isTrue();
    }

    assertThat(rows).extracting(FeedRow::key).containsExactlyInAnyOrderElementsOf(keys);
    assertThatThrownBy(this::follow).hasMessageContaining("same workspace and part");
  }

  @Test
  void aCursorOfAnotherClusterOrBeyondTheRetentionIsRefused() {
    itemise(1_000, 1);
    follow();
    Request read = ReadFeed.of(FeedSelection.ALL, cursor, 10);
    rig.clusterId++;
    assertThat(rig.ask(read).status()).isEqualTo(Status.CONFLICT);
    rig.clusterId--;
    rig.skipTo(Rig.START_MS + 24 * HOUR_MS);
    assertThat(rig.ask(read).status()).isEqualTo(Status.OK);
    rig.skipTo(Rig.START_MS + 26 * HOUR_MS);
    assertThat(rig.ask(read).status()).isEqualTo(Status.OK);
    rig.forgottenThroughMs = Rig.START_MS + HOUR_MS;
    assertThat(rig.ask(read).status()).isEqualTo(Status.TOO_OLD);
  }

  @Test
  void aRestoreWithALongerRetentionClaimsNoRowsThatItsBackupHadForgotten() {
    itemise(1_000, 1);
    rig.skipTo(rig.millis() + 30 * HOUR_MS);
    follow();
    rig.pass(1_000);
    Rig restored = new Rig();
    restored.retentionMs = 72 * HOUR_MS;
    RiggedRestore.restore(rig, restored);

    var conflict = (Answer.Conflict) restored.ask(ReadFeed.of(FeedSelection.ALL, cursor, 10));
    FeedRestore restore = requireNonNull(FeedRestore.from(conflict.message()));
    assertThat(restore.keptSince()).isEqualTo(restore.finishedAt().minusMillis(24 * HOUR_MS));
  }

  @Test
  void aLookUpSaysWhichRowsCountThoughARestoreLostTheirKeys() {
    itemise(1_000, 1);
    rig.charge("refunded", 5);
    rig.reserve("open", 5, HOUR_MS);
    rig.pass(1_000);
    var kept = Map.copyOf(rig.stored);
    rig.charge("damaged", 5);
    rig.ask(Request.Decide.refund(SHOP, "refunded", tokens(5)));
    rig.pass(1_000);
    List<FeedRow> rows = new ArrayList<>(follow());
    rig.stored.keySet().retainAll(kept.keySet());
    Rig restored = new Rig();
    var loss = new RestoreItem.OfLostKeys(new LostKeys(Bounds.ALL, rig.millis()));
    RiggedRestore.restore(rig, restored, loss);
    rig.pass(1_000);
    rig.charge("after the backup", 5);
    rig.ask(Request.Decide.commit(SHOP, "open", tokens(5)));
    rows.addAll(follow());
    restored.skipTo(rig.millis());
    Request ofAFastClock = Request.Decide.lookup(SHOP, "refunded").firstSentAt(Rig.START_MS + 900);
    assertThat(restored.ask(ofAFastClock).status()).isEqualTo(Status.FOUND);

    assertThat(rows)
        .hasSize(5)
        .filteredOn(
            row ->
                restored.ask(
                            Request.Decide.lookup(SHOP, row.key())
                                .firstSentAt(row.decidedAtMs() + FeedRestore.ROW_QUESTION_MS))
                        instanceof Answer.Refused refused
                    && refused.message().equals(FeedRestore.COUNTED_WITHOUT_ITS_KEY))
        .extracting(FeedRow::key, FeedRow::type)
        .containsExactlyInAnyOrder(
            tuple("damaged", FeedRow.Type.BILLED), tuple("refunded", FeedRow.Type.REFUNDED));
  }

  @ParameterizedTest
  @CsvSource({"23, true", "26, false"})
  void afterARestoreOnlyAReaderThatHasMissedNoRowMayGoOnByItself(int hours, boolean mayGoOn) {
    itemise(1_000, 1);
    follow();
    rig.pass(1_000);
    Rig restored = new Rig();
    RiggedRestore.restore(rig, restored);
    restored.skipTo(restored.millis() + hours * HOUR_MS);

    var conflict = (Answer.Conflict) restored.ask(ReadFeed.of(FeedSelection.ALL, cursor, 10));
    assertThat(FeedRestore.from(conflict.message()) != null).isEqualTo(mayGoOn);
  }

  @Test
  void aNewReaderIsNotTooOldForARangeWhoseTimeRanAhead() {
    itemise(1_000, 4);
    rig.charge(rig.keyIn(3), 5);
    rig.settle();
    long nowMs = rig.millis();
    rig.delivers = _ -> false;
    rig.skipTo(nowMs + 2 * HOUR_MS);
    rig.ask(Request.Decide.release(SHOP, rig.keyIn(3)));
    rig.skipTo(nowMs + 1_000);
    rig.delivers = _ -> true;

    assertThat(follow()).hasSize(1);
  }

  @Test
  void historyKeepsItsSpansAndTellsOnlySoManyLabelsApart() {
    itemise(1_000, 1);
    for (int i = 0; i < 516; i++) {
      rig.ask(
          Request.Decide.charge(SHOP, "k" + i, tokens(1)).labelled(Labels.of("model", "m" + i)));
    }
    assertThat(history(ReadHistory.Step.HOUR, "model"))
        .hasSize(513)
        .contains(row(0, Labels.of("model", "other"), 4));

    rig.skipTo(Rig.START_MS + 48 * HOUR_MS);
    assertThat(history(ReadHistory.Step.HOUR)).isEmpty();
    assertThat(history(ReadHistory.Step.DAY)).containsExactly(row(0, Labels.NONE, 516));

    rig.skipTo(Rig.START_MS + 40 * 24 * HOUR_MS);
    rig.ask(Request.Decide.charge(SHOP, "late", tokens(2)).labelled(LARGE));
    assertThat(history(ReadHistory.Step.DAY, "model")).containsExactly(row(40 * 24, LARGE, 2));
    rig.assertSound();
  }

  @Test
  void oneLabelsManyValuesHideNoOtherLabel() {
    itemise(10_000, 2);
    for (int i = 0; i < 700; i++) {
      Labels labels = Labels.of(Map.of("model", "m" + i / 350, "api_key", "k" + i));
      rig.ask(Request.Decide.charge(SHOP, "k" + i, tokens(1)).labelled(labels));
    }
    List<HistoryPage.Row> byModel =
        List.of(row(0, Labels.of("model", "m0"), 350), row(0, Labels.of("model", "m1"), 350));
    assertThat(history(ReadHistory.Step.DAY, "model")).isEqualTo(byModel);

    rig.ranges.forEach(range -> range.changeLeader(true));
    rig.settle();
    rig.merge();
    assertThat(history(ReadHistory.Step.HOUR, "model")).isEqualTo(byModel);
    assertThat(history(ReadHistory.Step.DAY)).containsExactly(row(0, Labels.NONE, 700));
    assertThat(history(ReadHistory.Step.DAY, "api_key"))
        .hasSize(2 * 256 + 1)
        .contains(row(0, Labels.of("api_key", "other"), 700 - 2 * 256));
    assertThat(history(ReadHistory.Step.DAY, "api_key", "model"))
        .contains(row(0, Labels.of(Map.of("api_key", "other", "model", "other")), 700 - 256));
    rig.assertSound();
  }

  @Test
  void groupingByMemberIsRefusedUnlessALabelHasThatName() {
    itemise(1_000, 1);
    ReadHistory read = new ReadHistory(SHOP, ReadHistory.Step.DAY, List.of("member"));
    HistorySum sum = new HistorySum();
    rig.ask(Request.Decide.charge(SHOP, "a", tokens(1)).by(Party.of("eng", "k1")));
    sum.add(read, (HistoryPage) rig.ask(read));
    assertThat(sum.answerTo(read).status()).isEqualTo(Status.INVALID);

    rig.ask(Request.Decide.charge(SHOP, "b", tokens(1)).labelled(Labels.of("member", "k1")));
    sum.add(read, (HistoryPage) rig.ask(read));
    assertThat(((HistoryPage) sum.answerTo(read)).rows()).hasSize(2);
  }

  @Test
  void aFirstPassMayTakeAsLongAsItsRowsAreKept() {
    itemise(1_000, 1);
    chargeMany(20);
    rig.forgottenThroughMs = Rig.START_MS - 30 * HOUR_MS;
    rig.pass(1_000);
    while (next(FeedSelection.ALL).rows().isEmpty()) {
      rig.pass(10);
    }
    rig.skipTo(rig.millis() + 17 * HOUR_MS);

    assertThat(follow()).hasSize(13);
  }

  @Test
  void aFirstPassThatOutlastsItsRowsIsTooOld() {
    itemise(1_000, 1);
    chargeMany(20);
    long chargedAtMs = rig.millis();
    rig.skipTo(Rig.START_MS + 23 * HOUR_MS + 1_000);
    assertThat(next(FeedSelection.ALL).rows()).hasSize(7);
    rig.skipTo(rig.millis() + HOUR_MS - 1_000);
    assertThat(next(FeedSelection.ALL).rows()).hasSize(7);
    rig.skipTo(rig.millis() + HOUR_MS + 1_000);
    rig.forgottenThroughMs = chargedAtMs;

    assertThat(rig.ask(ReadFeed.of(FeedSelection.ALL, cursor, 7)).status())
        .isEqualTo(Status.TOO_OLD);
  }

  @Test
  void newLabelsTakeNoMemoryThatTheWorkspaceLacks() {
    itemise(1_000, 1);
    rig.budgetBytes = 0;
    rig.pass(100);
    rig.ask(Request.Decide.charge(SHOP, "k", tokens(3)).labelled(LARGE));

    assertThat(follow()).extracting(FeedRow::labels).containsExactly(LARGE);
    assertThat(history(ReadHistory.Step.DAY, "model"))
        .containsExactly(row(0, Labels.of("model", "other"), 3));
  }

  private boolean isFinal(long atMs) {
    return rig.await(rig.send(new Request.ReadUsage(SHOP, atMs))) instanceof Answer.Usage usage
        && usage.limits().stream().anyMatch(LimitUsage::closed);
  }

  @Test
  void largeReadsOfHistoryTakeTurnsForTheirRoom() {
    itemise(1_000_000, 1);
    for (int hour = 0; hour < 48; hour++) {
      rig.skipTo(Rig.START_MS + hour * HOUR_MS + 1_000);
      for (int user = 0; user < 200; user++) {
        Labels labels = Labels.of("user", "u" + user);
        rig.ask(Request.Decide.charge(SHOP, hour + "-" + user, tokens(1)).labelled(labels));
      }
    }
    var read = new ReadHistory(SHOP, ReadHistory.Step.HOUR, List.of("user"));
    rig.ranges.getFirst().frozen = true;
    List<List<Answer>> answers = IntStream.range(0, 24).mapToObj(_ -> rig.send(read)).toList();
    rig.ranges.getFirst().frozen = false;
    rig.pass(20);

    assertThat(answers.stream().map(it -> it.getFirst().status()))
        .containsOnly(Status.OK, Status.BUSY);
    assertThat(((HistoryPage) rig.ask(read)).rows()).hasSize(48 * 200);
  }

  private void itemise(long size, int ways) {
    rig = Rig.withLimit(size, ways);
    setItemise(true);
  }

  private void setItemise(boolean on) {
    Request put = WorkspaceChange.put(SHOP, WorkspaceEdit.NONE.itemising(on), on ? 1 : 2);
    assertThat(rig.ask(put).status()).isEqualTo(Status.OK);
  }

  private List<String> chargeMany(int count) {
    List<String> keys = IntStream.range(0, count).mapToObj(i -> "key" + i).toList();
    keys.forEach(key -> rig.charge(key, 1));
    return keys;
  }

  private List<FeedRow> follow() {
    return follow(FeedSelection.ALL);
  }

  private List<FeedRow> follow(FeedSelection selection) {
    rig.pass(200);
    List<FeedRow> rows = new ArrayList<>();
    FeedPage page;
    do {
      page = next(selection);
      rows.addAll(page.rows());
    } while (page.hasMore());
    return rows;
  }

  private FeedPage next(FeedSelection selection) {
    FeedPage page = (FeedPage) rig.ask(ReadFeed.of(selection, cursor, 7));
    cursor = page.nextCursor();
    completeThroughMs = page.completeThroughMs();
    return page;
  }

  private List<HistoryPage.Row> history(ReadHistory.Step by, String... group) {
    HistorySum sum = new HistorySum();
    ReadHistory read = new ReadHistory(SHOP, by, List.of(group));
    while (read != null) {
      read = sum.add(read, (HistoryPage) rig.ask(read));
    }
    return sum.total().rows();
  }

  private static HistoryPage.Row row(long hour, Labels labels, long amount) {
    return new HistoryPage.Row(Rig.START_MS + hour * HOUR_MS, labels, Map.of("tokens", amount));
  }
}
