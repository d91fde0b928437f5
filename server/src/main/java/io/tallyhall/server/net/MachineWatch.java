package io.tallyhall.server.net;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleConsumer;

/** Samples how much of the machine's cores is in use. */
public final class MachineWatch {
  private static final long SAMPLE_MILLIS = 500;

  private MachineWatch() {}

  /** A sample reads several files, so {@code thread} is one that no call waits for. */
  public static void start(ScheduledExecutorService thread, DoubleConsumer listener) {
    var machine = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    var _ =
        thread.scheduleWithFixedDelay(
            () -> listener.accept(machine.getCpuLoad()),
            SAMPLE_MILLIS,
            SAMPLE_MILLIS,
            TimeUnit.MILLISECONDS);
  }
}
