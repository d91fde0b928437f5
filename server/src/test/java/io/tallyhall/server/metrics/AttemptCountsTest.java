package io.tallyhall.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Op;
import io.tallyhall.api.Status;
import org.junit.jupiter.api.Test;

class AttemptCountsTest {
  @Test
  void keepsEveryCallAndStatusApart() {
    AttemptCounts counts = new AttemptCounts(_ -> {});
    for (Op op : Op.values()) {
      for (Status status : Status.values()) {
        counts.answered(op, status, 1);
      }
    }
    counts.answered(null, Status.OK, 1);
    counts.refusedUnread(Op.CHARGE);

    for (Status status : Status.values()) {
      assertThat(counts.get(null, status)).isEqualTo(status == Status.OK ? 1 : 0);
      for (Op op : Op.values()) {
        assertThat(counts.get(op, status))
            .isEqualTo(op == Op.CHARGE && status == Status.BUSY ? 2 : 1);
      }
    }
  }
}
