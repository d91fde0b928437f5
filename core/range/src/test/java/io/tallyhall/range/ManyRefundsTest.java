package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.SubjectKey;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.steps.Steps;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ManyRefundsTest {
  @Test
  void aSubjectsWaitingRefundsDoNotEachVisitAllTheOthers() {
    Steps.counting(ManyRefundsTest::refundAllAtOnce);
  }

  private static void refundAllAtOnce() {
    Rig rig = Rig.withLimit(1_000_000, 2);
    LimitSpec each = LimitSpec.of("tokens", PeriodKind.HOUR).withPer(Per.SUBJECT);
    rig.ask(new Request.PutLimit(SHOP, "users", each, 0, null, 0));
    var anchor = new WorkspaceEdit.Anchor(Rig.START_MS - 1_000, "UTC");
    PlansTest.put(rig, WorkspaceEdit.NONE.anchoredAt(anchor));
    Party party =
        IntStream.range(0, 100)
            .mapToObj(i -> Party.of("user" + i))
            .filter(it -> rig.ranges.getLast().bounds.contains(it.positionIn(SHOP)))
            .findFirst()
            .orElseThrow();
    List<String> keys =
        IntStream.range(0, 3_000).mapToObj(i -> SubjectKey.of(party, "k" + i)).toList();
    keys.forEach(key -> PlansTest.decided(rig, Decide.record(SHOP, key, tokens(1)).by(party)));
    for (int hours = 0; hours < 2; hours++) {
      rig.skipTo(rig.millis() + PlansTest.HOUR_MS);
      PlansTest.decided(rig, Decide.record(SHOP, "late" + hours, tokens(1)).by(party));
    }
    var steps = new LongSummaryStatistics();
    rig.applies = entry -> steps.accept(Steps.of(entry));

    rig.delivers = _ -> false;
    keys.forEach(key -> rig.send(Decide.refund(SHOP, key, Amounts.NONE)));
    rig.pass(100);
    rig.delivers = _ -> true;
    rig.pass(2_000);

    assertThat(rig.usage().refunded()).isGreaterThan(1_000);
    assertThat(steps.getMax()).isLessThan(5_500_000);
  }
}
