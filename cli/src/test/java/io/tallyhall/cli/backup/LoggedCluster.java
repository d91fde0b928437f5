package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.CheckedLoad.METER;
import static io.tallyhall.cli.backup.CheckedLoad.tokens;
import static io.tallyhall.cli.backup.RestoreRig.billing;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Op;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.restore.ChangeLine;
import io.tallyhall.restore.WorkLine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** A cluster whose one workspace keeps the logs that a restore takes. */
abstract class LoggedCluster {
  static final Request DELETE = new Request.DeleteLimit("acme", METER, null, 0);

  final RestoreRig rig = new RestoreRig(3);
  final MemoryAccess source = rig.source;
  final List<WorkLine> work = new ArrayList<>();
  final List<ChangeLine> changes = new ArrayList<>();
  final List<Long> instants = new ArrayList<>();
  boolean logsAnswers = true;
  int keys;

  LoggedCluster() throws IOException {}

  void assertRestoresExactly(List<Long> bill) throws IOException {
    assertBills(restore(billing(work).withChanges(changes)), bill);
  }

  void assertNamedAndGuessedRightly(List<Long> bill) throws IOException {
    assertBills(restoreNamed(billing(work).withChanges(changes)), bill);
  }

  /** For logs that prove nothing, although their likeliest order is the true one. */
  MemoryAccess restoreNamed(Restore.Options options) throws IOException {
    MemoryAccess copy = rig.newCluster(0);
    Restore.Result result = rig.restore(copy, options.guessing());
    assertThat(result.undetermined()).isNotEmpty();
    assertThat(result.leftOut()).isEmpty();
    return copy;
  }

  private void assertBills(MemoryAccess copy, List<Long> bill) {
    assertThat(bills(copy, rig.nowMs()))
        .isEqualTo(bills(source, rig.nowMs()))
        .containsExactly(bill);
    Request list = new Request.ListLimits("acme");
    assertThat(copy.ask(list)).isEqualTo(source.ask(list));
  }

  /** So that nothing races it. */
  void changeCalmly(Request change) {
    source.pause(1_500);
    change(change);
    source.pause(1_500);
  }

  void assertUndetermined(Restore.Options options, String missing) throws IOException {
    MemoryAccess copy = rig.newCluster(0);
    assertThatThrownBy(() -> rig.restore(copy, options))
        .hasMessageContainingAll("nothing was changed", "acme, " + METER + ", from ", missing);
    assertThat(copy.ask(new Request.ListLimits("acme")).status()).isEqualTo(Status.NOT_FOUND);
  }

  MemoryAccess restore(Restore.Options options) throws IOException {
    MemoryAccess copy = rig.newCluster(0);
    rig.restore(copy, options);
    return copy;
  }

  void change(Request change) {
    Answer answer = source.ask(change);
    if (answer.status() == Status.OK || answer.status() == Status.GRANTED) {
      instants.add(rig.nowMs());
      changes.add(
          new ChangeLine(
              change.toString(),
              (Request.OnWorkspace) change,
              rig.nowMs(),
              logsAnswers && answer instanceof Answer.Limit limit ? limit.version() : 0,
              logsAnswers && answer instanceof Answer.Granted it ? it.periodStartMs() : null));
    }
    source.pause(50);
  }

  void spend(Op op, long amount) {
    String key = "k" + ++keys;
    Amounts amounts = tokens(amount);
    source.ask(
        op == Op.CHARGE
            ? Decide.charge("acme", key, amounts)
            : Decide.record("acme", key, amounts));
    if (source.ask(Decide.lookup("acme", key)) instanceof Answer.Found found
        && found.decision() == Status.ALLOWED) {
      instants.add(found.decidedAtMs());
      work.add(new WorkLine(key, "acme", key, amounts, found.decidedAtMs(), op));
    }
    source.pause(50);
  }

  /** The limit, used and overage of each row. */
  static List<List<Long>> bills(MemoryAccess cluster, long atMs) {
    return bills(cluster, atMs, _ -> true);
  }

  static List<List<Long>> bills(MemoryAccess cluster, long atMs, Predicate<LimitUsage> wanted) {
    return ((Answer.Usage) cluster.ask(new Request.ReadUsage("acme", atMs, true)))
        .limits().stream()
            .filter(wanted)
            .map(row -> List.of(row.limit(), row.used(), row.overage()))
            .toList();
  }

  static Request.PutLimit put(PeriodKind period, long size) {
    return new Request.PutLimit("acme", METER, LimitSpec.of(METER, period), size, null, 0);
  }

  /** A second limit on the meter. */
  static Request other(long size) {
    return new Request.PutLimit("acme", "b", LimitSpec.of(METER, PeriodKind.HOUR), size, null, 0);
  }

  static Request.Grant grant(String key, long amount) {
    return new Request.Grant("acme", METER, key, amount);
  }
}
