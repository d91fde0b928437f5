package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import io.tallyhall.api.SubjectKey;
import io.tallyhall.platform.Faults;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random calls, splits and merges, between which any range goes back to an old disk. The workspace
 * must then read and decide as an unsplit one does that has only had the surviving keys.
 *
 * <p>For a hunt, {@code -DfuzzSeeds} says how many seeds to run, and {@code -DfirstSeed} where to
 * begin.
 */
class SurvivingKeysTest {
  private static final long HOUR_MS = 3_600_000;
  private static final List<Party> USERS =
      List.of(Party.of("ann"), Party.of("bob"), Party.of("cy"));

  private record Timed(long atMs, Request request) {}

  /** What callers knew when the disks were copied. */
  private record Copy(OldDisks disks, Map<String, Answer> keys, int changes) {}

  private final Map<String, Party> parties = new LinkedHashMap<>();
  private final List<String> holds = new ArrayList<>();
  private final List<Timed> changes = new ArrayList<>();
  private final List<Copy> copies = new ArrayList<>();
  private Rig rig = new Rig();
  private Dice dice = new Dice(0);
  private boolean hasCredit;
  private boolean hasUsers;
  private boolean isSoft;
  private boolean hasPeriods;
  private boolean mayStall;
  private long size = 1_000;

  static LongStream seeds() {
    long first = Long.getLong("firstSeed", 1);
    return LongStream.range(first, first + Long.getLong("fuzzSeeds", 150));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aWorkspaceEqualsAnUnsplitOneWithTheSurvivingKeys(long seed) {
    dice = new Dice(seed);
    hasCredit = dice.chance(50);
    hasUsers = dice.chance(30);
    isSoft = dice.chance(25);
    hasPeriods = dice.chance(40);
    change(resize());
    if (hasUsers) {
      LimitSpec ofUsers = LimitSpec.of("tokens", PeriodKind.HOUR).withPer(Per.SUBJECT);
      change(new Request.PutLimit(SHOP, "users", ofUsers, 100_000, null, 0));
    }
    split();
    for (int vouches = 1 + dice.below(3); vouches > 0; vouches--) {
      act();
      copyDisks();
      act();
      if (dice.chance(25)) {
        vouchWithoutALoss();
      } else {
        vouchForAnOldDisk();
      }
    }
    act();
    compareWithAnUnsplitWorkspace();
  }

  /** Its calls may wait or be wrong until the upgrade, but no entry may stop its ranges. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void oneThatWentBackInFormat8IsCountedAgainAfterTheUpgrade(long seed) {
    rig = new Rig(8);
    dice = new Dice(seed);
    hasCredit = true;
    isSoft = dice.chance(25);
    change(resize());
    split();
    raise();
    for (int left = 2 + dice.below(6); left > 0; left--) {
      holds.add(reserve());
    }
    act();
    var disks = new OldDisks(rig);
    dice.shuffle(holds);
    holds.stream().limit(dice.below(6)).forEach(this::end);
    disks.putBack(dice.pick(rig.ranges));
    mayStall = true;
    // Totals of transfers that have gone back can make a leader throw, which only replaces it.
    rig.faults = (_, _) -> {};
    dice.shuffle(holds);
    holds.forEach(this::end);
    raise();
    holds.add(reserve());
    decide(newKey(Decide::record));
    refund();
    endAHold();
    mayStall = false;

    rig.clusterFormat = 9;
    rig.passWithoutRest(3_000);
    rig.faults = Faults.FATAL;

    Map<String, Answer> keys = lookUpAll();
    LimitUsage row = rowOf(rig, new Request.ReadUsage(SHOP, null));
    LimitUsage expected = rowOf(unsplitWith(keys), new Request.ReadUsage(SHOP, null));
    assertThat(row.used() + row.overage()).isEqualTo(expected.used() + expected.overage());
    assertThat(row.held()).isEqualTo(heldIn(keys, hour()));
    rig.assertSound();
  }

  private void act() {
    for (int left = 3 + dice.below(15); left > 0; left--) {
      switch (dice.below(16)) {
        case 0, 1, 2 -> decide(newKey(Decide::charge));
        case 3, 4 -> decide(newKey(Decide::record));
        case 5, 6, 7 -> holds.add(reserve());
        case 8, 9, 10 -> endAHold();
        case 11 -> refund();
        case 12 -> raise();
        case 13 -> split();
        case 14 -> merge();
        default -> leap();
      }
      rig.passWithoutRest(dice.chance(8) ? 1_500 : 5);
    }
  }

  private interface Call {
    Decide of(String workspace, String key, Amounts amounts);
  }

  private Decide newKey(Call call) {
    Party party = hasUsers ? dice.pick(USERS) : Party.NONE;
    String key = hasUsers ? SubjectKey.of(party, "k" + parties.size()) : "k" + parties.size();
    parties.put(key, party);
    return call.of(SHOP, key, tokens(1 + dice.below(200))).by(party);
  }

  private String reserve() {
    Decide call = newKey((_, key, amounts) -> Decide.reserve(SHOP, key, amounts, Rules.MAX_TTL_MS));
    decide(call);
    return call.key();
  }

  private void endAHold() {
    end(holds.isEmpty() ? reserve() : dice.recent(holds));
  }

  private void end(String key) {
    if (lookUp(key) instanceof Answer.Found found) {
      long work = dice.upTo(found.amounts().get("tokens") + 20);
      decide(dice.chance(40) ? Decide.release(SHOP, key) : Decide.commit(SHOP, key, tokens(work)));
    }
  }

  private void refund() {
    if (!parties.isEmpty()) {
      decide(Decide.refund(SHOP, dice.recent(List.copyOf(parties.keySet())), Amounts.NONE));
    }
  }

  private void raise() {
    if (hasCredit && dice.chance(80)) {
      change(new Request.Grant(SHOP, "tokens", "g" + rig.millis(), 300, Answer.NEVER));
    } else {
      size += 100;
      change(resize());
    }
  }

  private Request resize() {
    LimitSpec spec = LimitSpec.of("tokens", PeriodKind.HOUR).withSoft(isSoft);
    return new Request.PutLimit(SHOP, "tokens", spec, size, null, 0);
  }

  private void change(Request request) {
    changes.add(new Timed(rig.millis(), request));
    decide(request);
    rig.passWithoutRest(2);
  }

  private void leap() {
    if (hasPeriods && hour() < Rig.START_MS / HOUR_MS + 8) {
      rig.skipTo((hour() + 1) * HOUR_MS + 1_000);
    }
  }

  private long hour() {
    return rig.millis() / HOUR_MS;
  }

  private void split() {
    if (isAtRest() && rig.ranges.size() < 6 && rig.ranges.getFirst().machine.mayLogSplit()) {
      rig.split(2 + dice.below(2));
      isAtRest();
      rig.ranges.sort(Comparator.comparing(range -> range.bounds.first()));
    }
  }

  private void merge() {
    if (isAtRest()
        && rig.ranges.size() > 1
        && rig.ranges.get(1).machine.mayLogSplit()
        && rig.ranges.getFirst().machine.mayAbsorb(rig.ranges.get(1).machine)) {
      rig.merge();
    }
  }

  private boolean isAtRest() {
    return IntStream.range(0, 60).anyMatch(_ -> !rig.step());
  }

  /** Half of the copies have claims pending, whose keys may or may not survive. */
  private void copyDisks() {
    Map<String, Answer> keys = lookUpAll();
    List<Decide> underWay = sendWithoutVerdicts();
    copies.add(new Copy(new OldDisks(rig), keys, changes.size()));
    rig.delivers = _ -> true;
    underWay.forEach(this::decide);
  }

  private List<Decide> sendWithoutVerdicts() {
    List<Decide> calls =
        IntStream.range(0, dice.pick(0, 4))
            .mapToObj(_ -> newKey(dice.chance(50) ? Decide::record : Decide::charge))
            .toList();
    rig.delivers = message -> message.to().equals(Position.home(SHOP));
    calls.forEach(rig::send);
    rig.passWithoutRest(10);
    return calls;
  }

  private void vouchWithoutALoss() {
    Map<String, Answer> before = lookUpAll();
    List<Decide> underWay = sendWithoutVerdicts();
    OldDisks.vouchFor(dice.pick(rig.ranges));
    recountThroughFaults();
    underWay.forEach(this::decide);
    assertThat(lookUpAll()).containsAllEntriesOf(before);
    compareWithAnUnsplitWorkspace();
  }

  private void vouchForAnOldDisk() {
    Copy copy = dice.pick(copies);
    copies.subList(copies.indexOf(copy) + 1, copies.size()).clear();
    Map<String, Answer> before = lookUpAll();
    Bounds lost = copy.disks.putBack(dice.pick(rig.ranges));
    if (lost.contains(Position.home(SHOP))) {
      changes.subList(copy.changes, changes.size()).clear();
    }
    recountThroughFaults();
    before.forEach(
        (key, answer) -> {
          Answer surviving = lost.contains(Position.of(SHOP, key)) ? copy.keys.get(key) : answer;
          if (surviving instanceof Answer.Found found && !isOpen(found)) {
            assertThat(lookUp(key)).as(key).isEqualTo(surviving);
          }
        });
    compareWithAnUnsplitWorkspace();
  }

  private void recountThroughFaults() {
    int lostPercent = dice.pick(0, 30);
    List<Rig.SentMessage> late = new ArrayList<>();
    rig.delivers = message -> late.add(message) && !dice.chance(lostPercent);
    for (int left = dice.pick(0, 5, 40); left > 0; left--) {
      rig.passWithoutRest(dice.pick(1, 3, 100));
      if (dice.chance(15)) {
        dice.pick(rig.ranges).changeLeader(dice.chance(50));
      } else if (dice.chance(3)) {
        OldDisks.vouchFor(dice.pick(rig.ranges));
      } else if (!late.isEmpty()) {
        rig.deliver(dice.pick(late));
      }
    }
    rig.delivers = _ -> true;
    rig.passWithoutRest(300);
    decide(new Request.ReadUsage(SHOP, null));
    late.stream().filter(_ -> dice.chance(20)).forEach(rig::deliver);
  }

  private void compareWithAnUnsplitWorkspace() {
    Map<String, Answer> keys = lookUpAll();
    Rig unsplit = unsplitWith(keys);
    for (long atMs = Rig.START_MS; atMs <= rig.millis(); atMs += HOUR_MS) {
      LimitUsage row = rowOf(rig, new Request.ReadUsage(SHOP, atMs));
      LimitUsage expected = rowOf(unsplit, new Request.ReadUsage(SHOP, atMs));
      assertThat(row.used() + row.overage()).isEqualTo(expected.used() + expected.overage());
      assertThat(row.held()).isEqualTo(heldIn(keys, atMs / HOUR_MS));
      assertThat(row.refunded()).isEqualTo(expected.refunded());
      assertThat(row.used() + (isSoft ? 0 : row.held())).isLessThanOrEqualTo(row.limit());
      // Credit pays in the order of the calls, and a period that has ended gives none back.
      if (!hasCredit || hour() == Rig.START_MS / HOUR_MS) {
        assertThat(List.of(row.limit(), row.used(), row.overage()))
            .isEqualTo(List.of(expected.limit(), expected.used(), expected.overage()));
      }
    }
    for (Party user : hasUsers ? USERS : List.<Party>of()) {
      var read = new ReadSubject(SHOP, user, null);
      LimitUsage row = rowOf(rig, read);
      LimitUsage expected = rowOf(unsplit, read);
      assertThat(row.used() + row.overage()).isEqualTo(expected.used() + expected.overage());
      Map<String, Answer> own = new LinkedHashMap<>(keys);
      own.keySet().removeIf(key -> !user.equals(parties.get(key)));
      assertThat(row.held()).isEqualTo(heldIn(own, hour()));
    }
    if (!isSoft) {
      assertExactlyTheRestFits();
    }
    rig.passWithoutRest(50);
    rig.assertSound();
  }

  private void assertExactlyTheRestFits() {
    LimitUsage row = rowOf(rig, new Request.ReadUsage(SHOP, null));
    long rest = Math.max(0, row.limit() - row.used() - row.held() - row.overage());
    for (long amount : List.of(rest + 1, rest)) {
      Decide call = newKey((_, key, _) -> Decide.reserve(SHOP, key, tokens(amount), 60_000));
      assertThat(decide(call).status()).isEqualTo(amount > rest ? Status.DENIED : Status.ALLOWED);
      decide(Decide.release(SHOP, call.key()));
    }
  }

  /** Each period gets its changes, its open holds, its work and its refunds, in that order. */
  private Rig unsplitWith(Map<String, Answer> keys) {
    List<Timed> calls = new ArrayList<>(changes);
    List<Timed> refunds = new ArrayList<>();
    keys.forEach(
        (key, answer) -> {
          if (answer instanceof Answer.Found found
              && (isOpen(found) || !found.billed().isEmpty())) {
            Party party = requireNonNull(parties.get(key));
            Decide call =
                isOpen(found)
                    ? Decide.reserve(SHOP, key, found.amounts(), Rules.MAX_TTL_MS)
                    : Decide.record(SHOP, key, found.billed());
            calls.add(
                isOpen(found) ? changes.size() : calls.size(),
                new Timed(found.decidedAtMs(), call.by(party)));
            if (found.refund() != null) {
              refunds.add(
                  new Timed(found.refund().decidedAtMs(), Decide.refund(SHOP, key, Amounts.NONE)));
            }
          }
        });
    calls.addAll(refunds);
    calls.sort(Comparator.comparingLong(call -> call.atMs / HOUR_MS));
    Rig unsplit = new Rig();
    for (Timed call : calls) {
      unsplit.skipTo(Math.max(unsplit.millis() + 2, call.atMs / HOUR_MS * HOUR_MS));
      decide(unsplit, call.request);
    }
    unsplit.skipTo(Math.max(unsplit.millis(), rig.millis()));
    return unsplit;
  }

  private static long heldIn(Map<String, Answer> keys, long hour) {
    return keys.values().stream()
        .mapToLong(
            answer ->
                answer instanceof Answer.Found found
                        && isOpen(found)
                        && found.decidedAtMs() / HOUR_MS == hour
                    ? found.amounts().get("tokens")
                    : 0)
        .sum();
  }

  private static boolean isOpen(Answer.Found found) {
    return found.hold() != null && found.hold().state() == HoldState.OPEN;
  }

  private Map<String, Answer> lookUpAll() {
    Map<String, Answer> keys = new LinkedHashMap<>();
    parties.keySet().forEach(key -> keys.put(key, lookUp(key)));
    return keys;
  }

  private Answer lookUp(String key) {
    return decide(Decide.lookup(SHOP, key));
  }

  private static LimitUsage rowOf(Rig rig, Request read) {
    return ((Answer.Usage) decide(rig, read)).limits().getFirst();
  }

  private Answer decide(Request request) {
    if (!mayStall) {
      return decide(rig, request);
    }
    List<Answer> answers = rig.send(request);
    for (int ms = 0; answers.isEmpty() && ms < 30_000; ms++) {
      rig.passWithoutRest(1);
    }
    return answers.getFirst();
  }

  private static Answer decide(Rig rig, Request request) {
    for (int tries = 0; tries < 30; tries++) {
      List<Answer> answers = rig.send(request);
      for (int ms = 0; answers.isEmpty() && ms < 5_000; ms++) {
        rig.passWithoutRest(1);
      }
      if (!answers.isEmpty() && !(answers.getFirst() instanceof Answer.Retry)) {
        return answers.getFirst();
      }
      rig.passWithoutRest(100);
    }
    throw new AssertionError("no final answer to " + request);
  }
}
