package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.Command;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** However often limits change, a call is decided exactly or is refused. */
class ManyChangesTest {
  private final Rig rig = new Rig();

  @Test
  void aHolderAdoptsThousandsOfDeletedLimitsWithLongNames() {
    beginWithDeletedLimits(7_000);
    rig.split(2);
    rig.settle();
    assertThat(rig.put("tokens", 10).status()).isEqualTo(Status.OK);
    assertThat(rig.charge(rig.keyIn(1), 1).status()).isEqualTo(Status.ALLOWED);
  }

  /** Putting them one by one would take a minute. */
  private void beginWithDeletedLimits(int count) {
    List<Limit> limits = new ArrayList<>();
    for (int id = 0; id < count; id++) {
      LimitSpec spec = LimitSpec.of("m".repeat(64), PeriodKind.MONTH);
      Limit limit = Limit.first(id, "n%063d".formatted(id), 0, spec, Rig.START_MS, 100, 1);
      limits.add(limit.changed(100, false).switchedAt(Rig.START_MS));
    }
    ByteWriter out = new ByteWriter().varint(count);
    out.list(limits, Limit::write);
    var adopt =
        new Command.Adopt(Position.home(SHOP), SHOP, LimitSet.read(new ByteReader(out.toArray())));
    ((RangeMachine) rig.ranges.getFirst().machine).ledger().apply(adopt);
    ((RangeMachine) rig.ranges.getFirst().follower).ledger().apply(adopt);
  }

  private void put(String name, LimitSpec spec, long size) {
    assertThat(tryPut(name, spec, size).status()).isEqualTo(Status.OK);
  }

  private Answer tryPut(String name, LimitSpec spec, long size) {
    return rig.ask(new Request.PutLimit(SHOP, name, spec, size, null, 0).replacing());
  }
}
