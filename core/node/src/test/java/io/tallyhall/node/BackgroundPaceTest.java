package io.tallyhall.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.node.BackgroundPace.Arrears;
import io.tallyhall.platform.Workers.Lane;
import java.util.EnumMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BackgroundPaceTest {
  private static final Arrears NONE = new Arrears(0, 0, 0);

  @Test
  void aNodeWithRoomRestsNowhere() {
    assertThat(rests(0.15, NONE).values()).containsOnly(0.0);
  }

  @Test
  void restsGrowAsRoomShrinksButLeaveATenthOfACore() {
    assertThat(rests(0.4, NONE).get(Lane.MERGE))
        .isPositive()
        .isLessThan(rests(0.6, NONE).get(Lane.MERGE));
    assertThat(rests(1, NONE)).containsEntry(Lane.MERGE, 9.0).containsEntry(Lane.FLUSH, 9.0);
  }

  @Test
  void aNodeThatIsStillCatchingUpRestsNowhere() {
    Map<Lane, Double> rests = new EnumMap<>(Lane.class);
    BackgroundPace.set(rests::put, false, 1, NONE);
    assertThat(rests.values()).containsOnly(0.0);
  }

  @Test
  void whatCallersWaitForNeverRests() {
    assertThat(rests(1, NONE)).doesNotContainKeys(Lane.LOG, Lane.READ);
  }

  @Test
  void onlyTheWorkThatIsBehindHurries() {
    assertThat(rests(1, new Arrears(0, 1, 0)))
        .containsEntry(Lane.MERGE, 0.0)
        .containsEntry(Lane.FLUSH, 9.0);
    assertThat(rests(1, new Arrears(1, 0, 1)))
        .containsEntry(Lane.FLUSH, 0.0)
        .containsEntry(Lane.EXPORT, 0.0)
        .doesNotContainKey(Lane.FEED)
        .containsEntry(Lane.MERGE, 9.0);
  }

  private static Map<Lane, Double> rests(double busy, Arrears arrears) {
    Map<Lane, Double> rests = new EnumMap<>(Lane.class);
    BackgroundPace.set(rests::put, true, busy, arrears);
    return rests;
  }
}
