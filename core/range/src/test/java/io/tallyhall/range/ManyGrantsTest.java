package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds from before the last of many grants expire. Bytes allocated stand in for time here. */
@ParameterizedClass
@ValueSource(ints = {7, 8})
class ManyGrantsTest {
  private static final int HOLDS = 600;

  private final int format;

  ManyGrantsTest(int format) {
    this.format = format;
  }

  @Test
  void anEndCostsLittleMoreBesideAThousandGrantsThanBesideTen() {
    long few = bytesToEndHolds(rigWithExpiredHolds(10));
    assertThat(bytesToEndHolds(rigWithExpiredHolds(1_000))).isLessThan(2 * few);
  }

  @Test
  void otherWorkspacesWaitBehindOnlySomeOfTheEnds() {
    Rig rig = rigWithExpiredHolds(1_000);

    rig.tick(10);
    for (int before = HOLDS; rig.step(); before = openHolds(rig)) {
      assertThat(before - openHolds(rig)).isLessThan(HOLDS / 4);
    }

    if (format == 8) {
      // The ends that an entry has put off wait for a later sweep.
      rig.pass(100);
    }
    assertThat(openHolds(rig)).isZero();
    rig.assertSound();
  }

  @Test
  void aCallThatTheSizePaysForWaitsForNoPacedEnd() {
    Rig rig = rigWithHolds(1_000);
    rig.put("tokens", 1_000_000);
    closeSpanAndExpireHolds(rig);
    rig.tick(10);
    List<Answer> answers = rig.send(Request.Decide.charge(SHOP, "fits", Rig.tokens(1)));
    while (answers.isEmpty() && rig.step()) {}
    assertThat(answers).extracting(Answer::status).containsExactly(Status.ALLOWED);
    assertThat(openHolds(rig)).isPositive();
  }

  @Test
  void endsThatVisitNoGrantAreNotPaced() {
    Rig rig = rigWithHolds(1_000);
    rig.skipTo(rig.millis() + 20_000);
    rig.pass(10);
    assertThat(openHolds(rig)).isZero();
  }

  private Rig rigWithExpiredHolds(int grants) {
    return closeSpanAndExpireHolds(rigWithHolds(grants));
  }

  private static Rig closeSpanAndExpireHolds(Rig rig) {
    rig.ask(new Request.Grant(SHOP, "tokens", "last", 1, null));
    assertThat(openHolds(rig)).isEqualTo(HOLDS);
    rig.skipTo(rig.millis() + 20_000);
    return rig;
  }

  private Rig rigWithHolds(int grants) {
    Rig rig = new Rig(format, 2_000);
    rig.put("tokens", 0);
    for (int i = 0; i < grants; i++) {
      rig.ask(new Request.Grant(SHOP, "tokens", "grant" + i, 1_000, null));
      rig.charge("job" + i, 10);
    }
    for (int i = 0; i < HOLDS; i++) {
      rig.reserve("hold" + i, 1, 10_000);
    }
    return rig;
  }

  private static long bytesToEndHolds(Rig rig) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    rig.pass(100);
    long bytes = threads.getCurrentThreadAllocatedBytes() - before;
    assertThat(openHolds(rig)).isZero();
    return bytes;
  }

  private static int openHolds(Rig rig) {
    return ((RangeMachine) rig.ranges.getFirst().machine).ledger().state().holds().size();
  }
}
