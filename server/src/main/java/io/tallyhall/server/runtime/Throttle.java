package io.tallyhall.server.runtime;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes the threads of one lane rest in proportion to the processor time that they use. They rest
 * wherever they touch a file, which long jobs do about once a millisecond.
 */
final class Throttle {
  /** A job rests only for this long after it was submitted, so none is held up for longer. */
  static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final ThreadLocal<Job> RUNNING = new ThreadLocal<>();

  private volatile double restPerWork;
  private long restUntilNanos = Long.MIN_VALUE;

  /** One job's account, on the thread that runs it. */
  final class Job implements AutoCloseable {
    private final long patientUntilNanos;
    private long paidCpuNanos = THREADS.getCurrentThreadCpuTime();

    private Job(long submittedNanos) {
      patientUntilNanos = submittedNanos + PATIENCE_NANOS;
    }

    private void rest() {
      long cpuNanos = THREADS.getCurrentThreadCpuTime();
      long until = book(cpuNanos - paidCpuNanos, System.nanoTime(), patientUntilNanos);
      paidCpuNanos = cpuNanos;
      for (long left; (left = until - System.nanoTime()) > 0; ) {
        LockSupport.parkNanos(left);
      }
    }

    /** The lane's next job takes the rest that is owed for this one's last piece. */
    @Override
    public void close() {
      RUNNING.remove();
      long workNanos = THREADS.getCurrentThreadCpuTime() - paidCpuNanos;
      book(workNanos, System.nanoTime(), patientUntilNanos);
    }
  }

  /** Does nothing unless this thread is running a job of a lane that rests. */
  static void restIfInBackground() {
    Job job = RUNNING.get();
    if (job != null) {
      job.rest();
    }
  }

  void set(double restPerWork) {
    this.restPerWork = restPerWork;
  }

  boolean isOn() {
    return restPerWork > 0;
  }

  Job begin(long submittedNanos) {
    Job job = new Job(submittedNanos);
    RUNNING.set(job);
    return job;
  }

  /** Returns when the rest ends. It follows those of the lane's other threads. */
  synchronized long book(long workNanos, long nowNanos, long latestNanos) {
    long from = Math.max(restUntilNanos, nowNanos);
    long until = Math.min(from + (long) (restPerWork * workNanos), latestNanos);
    restUntilNanos = Math.max(from, until);
    return until;
  }
}
