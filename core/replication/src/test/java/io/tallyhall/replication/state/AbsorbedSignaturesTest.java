package io.tallyhall.replication.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.raft.LogId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AbsorbedSignaturesTest {
  private static final Position CUT = new Position(5, 0, 0);
  private static final Bounds RIGHT = new Bounds(CUT, Bounds.ALL.last());

  private final List<RangeSignature> real = new ArrayList<>();
  private GroupConfig whole = GroupConfig.founding(Bounds.ALL);

  @Test
  void aSplitGivesThemToThePieceWhereTheirRangeBegan() {
    splitAndMerge();
    GroupConfig child = whole.ofChild(RIGHT);
    assertThat(child.refutes(real.getFirst())).isFalse();
    assertThat(child.refutes(tried(real.getFirst()))).isTrue();
    assertThat(whole.narrowed(LogId.NONE, CUT).merges().absorbed().kept()).isEmpty();
  }

  @Test
  void aRangeAccusesNobodyOfWhatItHasForgotten() {
    for (int i = 0; i < AbsorbedSignatures.MOST_KEPT + 10; i++) {
      splitAndMerge();
    }
    var out = new ByteWriter();
    whole.write(out);
    GroupConfig stored = GroupConfig.read(new ByteReader(out.toArray()));

    assertThat(out.size()).isLessThan(40 << 10);
    assertThat(real).noneMatch(stored::refutes);
    assertThat(real)
        .filteredOn(one -> stored.refutes(tried(one)))
        .isEqualTo(real.subList(10, real.size()));
  }

  private void splitAndMerge() {
    GroupConfig child = whole.ofChild(RIGHT);
    long signer = real.size() + 1L;
    real.add(new RangeSignature(CUT, child.generation(), signer));
    assertThat(whole.refutes(real.getLast())).as("a parent that lags").isFalse();
    whole = whole.narrowed(LogId.NONE, CUT).widened(child, List.of(signer));
  }

  private static RangeSignature tried(RangeSignature one) {
    return new RangeSignature(one.first(), one.generation(), -1);
  }
}
