package io.tallyhall.cli.remote;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class BulkTest {
  @Test
  void anItemThatRanOutOfMemoryIsNotTakenForDone() {
    var error = new OutOfMemoryError("Java heap space");
    Bulk.Step<Integer> failing =
        _ -> {
          throw error;
        };

    assertThatThrownBy(() -> Bulk.forEach(List.of(1), 4, failing)).hasCause(error);
  }
}
