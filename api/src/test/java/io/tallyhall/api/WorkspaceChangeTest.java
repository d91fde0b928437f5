package io.tallyhall.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WorkspaceChangeTest {
  private static final WorkspaceChange PLAIN =
      WorkspaceChange.put("w", WorkspaceEdit.NONE.onPlan("pro"), 8);
  private static final WorkspaceChange GUARDED =
      new WorkspaceChange("w", PLAIN.action(), PLAIN.terms().onlyWithLimits(Map.of("a", 3L)));

  @Test
  void theVersionsOfItsLimitsAreReadAsTheyWereWritten() {
    WorkspaceChange change = GUARDED.withKey("k").withTicket(5);
    ByteWriter out = new ByteWriter();
    change.write(out);

    assertThat(WorkspaceChange.read(new ByteReader(out.toArray())).terms())
        .isEqualTo(change.terms())
        .extracting(ChangeTerms::ifLimits)
        .isEqualTo(Map.of("a", 3L));
  }

  @Test
  void aResendWithoutThemIsTheSameChange() {
    assertThat(GUARDED.withKey("k").changeId()).isEqualTo(PLAIN.withKey("k").changeId());
  }
}
