package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.UsageWindow;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

/** A split workspace keeps 25 hours of minutes. Bytes allocated stand in for time here. */
class AgedWorkspaceTest {
  private static final long MINUTE_MS = 60_000;
  private static final int MINUTES_READ = 39;

  @Test
  void aReadCostsLittleMoreAfterADayThanAfterAnHour() {
    long young = bytesToReadAfter(60);
    assertThat(bytesToReadAfter(1_500)).isLessThan(5 * young);
  }

  private static long bytesToReadAfter(int minutes) {
    Rig rig = new Rig(5);
    LimitSpec spec = LimitSpec.of("tokens", PeriodKind.MINUTE);
    rig.ask(new Request.PutLimit(SHOP, "tokens", spec, 1_000, null, 0));
    rig.split(2);
    rig.settle();
    for (int minute = 0; minute < minutes; minute++) {
      rig.skipTo(rig.millis() + MINUTE_MS);
      rig.charge(rig.keyIn(0), 1);
    }
    long beforeMs = rig.millis() / MINUTE_MS * MINUTE_MS;
    var window = new UsageWindow(beforeMs - MINUTES_READ * MINUTE_MS, beforeMs, "");
    Request read = new Request.ReadUsage(SHOP, null, false, window);
    assertThat(((Answer.Usage) rig.ask(read)).limits()).hasSize(MINUTES_READ);

    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    rig.ask(read);
    return threads.getCurrentThreadAllocatedBytes() - before;
  }
}
