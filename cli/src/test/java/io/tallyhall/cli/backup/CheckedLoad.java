package io.tallyhall.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Op;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Charges and reserves on a few workspaces, remembers every answer, and judges a restored copy. */
final class CheckedLoad {
  static final String HOT = "hot";
  static final String SCARCE = "scarce";
  static final String METER = "tokens";
  static final long PLENTY = 1L << 40;

  private static final List<String> WORKSPACES =
      List.of(HOT, HOT, HOT, SCARCE, SCARCE, "quiet", "calm", "still");

  private static final class Key {
    Decide admission;
    Answer decision;
    Answer settlement;
    long decidedBy = Long.MAX_VALUE;
    long settledBy = Long.MAX_VALUE;
  }

  private final MemoryAccess source;
  private final List<Key> keys = new ArrayList<>();
  private final Map<String, Long> sizes = new TreeMap<>();

  CheckedLoad(MemoryAccess source, long scarceSize) {
    this.source = source;
    WORKSPACES.forEach(name -> sizes.put(name, name.equals(SCARCE) ? scarceSize : PLENTY));
    sizes.forEach((name, size) -> source.ask(put(name, METER, PeriodKind.LIFETIME, size)));
    source.ask(put(HOT, "burst", PeriodKind.MINUTE, PLENTY));
  }

  static Request put(String workspace, String name, PeriodKind period, long size) {
    return new Request.PutLimit(workspace, name, LimitSpec.of(METER, period), size, null, 0);
  }

  static Amounts tokens(long amount) {
    return Amounts.of(METER, amount);
  }

  static LimitUsage usage(MemoryAccess cluster, String workspace) {
    return ((Answer.Usage) cluster.ask(new Request.ReadUsage(workspace, null))).limits().getLast();
  }

  /** Starts one more key. */
  void step() {
    SplittableRandom random = source.random;
    String workspace = WORKSPACES.get(random.nextInt(WORKSPACES.size()));
    String name = "k" + keys.size();
    Amounts amounts = tokens(random.nextLong(1, 100));
    Key key = new Key();
    key.admission =
        (random.nextBoolean()
                ? Decide.charge(workspace, name, amounts)
                : Decide.reserve(workspace, name, amounts, Rules.MAX_TTL_MS))
            .firstSentAt(source.cluster.clock().wallMillis());
    keys.add(key);
    source.send(
        key.admission,
        answer -> {
          key.decision = answer;
          key.decidedBy = source.millis();
        });
    Key older = keys.get(Math.max(0, keys.size() - 1 - random.nextInt(200)));
    if (older.decision instanceof Answer.Allowed && older.admission.op() == Op.RESERVE) {
      settle(older);
    }
  }

  boolean hasDenied() {
    return keys.stream().anyMatch(key -> key.decision instanceof Answer.Denied);
  }

  /**
   * All that was acknowledged by that time is there, nothing differs from what was answered, usage
   * is exactly that of the keys that are there, and what remains can be spent and no more.
   */
  void assertRestored(MemoryAccess copy, long completeUntil, int endedHolds) {
    List<Answer> found = lookUp(copy);
    Map<String, Long> used = new HashMap<>();
    Map<String, Long> held = new HashMap<>();
    int expired = 0;
    for (int i = 0; i < keys.size(); i++) {
      Key key = keys.get(i);
      if (found.get(i) instanceof Answer.Found record) {
        assertAgrees(key, record, completeUntil);
        HoldState hold = record.hold() == null ? null : record.hold().state();
        long amount = record.decision() == Status.ALLOWED ? record.amounts().value(0) : 0;
        String workspace = key.admission.workspace();
        used.merge(workspace, hold == null ? amount : record.committed().get(METER), Long::sum);
        held.merge(workspace, hold == HoldState.OPEN ? amount : 0, Long::sum);
        expired += hold == HoldState.EXPIRED ? 1 : 0;
      } else {
        assertThat(key.decidedBy)
            .as("%s is missing", key.admission)
            .isGreaterThanOrEqualTo(completeUntil);
      }
    }
    assertThat(expired).isEqualTo(endedHolds);
    assertResends(copy, found);
    sizes.forEach(
        (workspace, size) -> {
          LimitUsage usage = usage(copy, workspace);
          assertThat(List.of(usage.limit(), usage.used(), usage.held()))
              .as("limit, used and held of %s", workspace)
              .containsExactly(size, used.get(workspace), held.get(workspace));
        });
    assertAllCanBeSpent(copy, found);
  }

  /** What a look-up of each key says. */
  List<Answer> lookUp(MemoryAccess cluster) {
    return cluster.ask(
        keys.stream()
            .map(key -> Decide.lookup(key.admission.workspace(), key.admission.key()))
            .toList());
  }

  private void settle(Key key) {
    Decide hold = key.admission;
    // Always the same call for one key, so that a second one is a resend.
    Decide call =
        hold.amounts().value(0) % 3 == 0
            ? Decide.release(hold.workspace(), hold.key())
            : Decide.commit(hold.workspace(), hold.key(), tokens(hold.amounts().value(0) / 2));
    source.send(
        call,
        answer -> {
          key.settlement = answer;
          key.settledBy = Math.min(key.settledBy, source.millis());
        });
  }

  private static void assertAgrees(Key key, Answer.Found record, long completeUntil) {
    assertThat(record.amounts()).isEqualTo(key.admission.amounts());
    if (key.decision != null) {
      assertThat(record.decision()).isEqualTo(key.decision.status());
    }
    if (key.decision instanceof Answer.Allowed allowed) {
      assertThat(record.decidedAtMs()).isEqualTo(allowed.decidedAtMs());
    }
    if (key.settledBy < completeUntil) {
      assertThat(record.hold().state())
          .isEqualTo(
              key.settlement instanceof Answer.Committed
                  ? HoldState.COMMITTED
                  : HoldState.RELEASED);
    }
  }

  private void assertResends(MemoryAccess copy, List<Answer> found) {
    List<Answer> resent = copy.ask(keys.stream().map(key -> key.admission).toList());
    for (int i = 0; i < keys.size(); i++) {
      assertThat(resent.get(i).status())
          .isEqualTo(
              found.get(i) instanceof Answer.Found record ? record.decision() : Status.TOO_OLD);
    }
  }

  private void assertAllCanBeSpent(MemoryAccess copy, List<Answer> found) {
    List<Decide> releases = new ArrayList<>();
    for (int i = 0; i < keys.size(); i++) {
      if (found.get(i) instanceof Answer.Found record
          && record.hold() != null
          && record.hold().state() == HoldState.OPEN) {
        releases.add(
            Decide.release(keys.get(i).admission.workspace(), keys.get(i).admission.key()));
      }
    }
    assertThat(copy.ask(releases))
        .isNotEmpty()
        .allMatch(answer -> answer.status() == Status.RELEASED);
    sizes.forEach(
        (workspace, size) -> {
          Amounts rest = tokens(size - usage(copy, workspace).used());
          assertThat(copy.ask(Decide.charge(workspace, "rest", rest)).status())
              .isEqualTo(Status.ALLOWED);
          assertThat(copy.ask(Decide.charge(workspace, "more", tokens(1))).status())
              .isEqualTo(Status.DENIED);
        });
  }
}
