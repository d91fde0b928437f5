package io.tallyhall.cluster.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.net.LifeOrder.Trust;
import io.tallyhall.platform.KnownLives.Known;
import io.tallyhall.platform.Life;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LifeOrderTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final Run earlier = new Run(1, 10);
  private final Run later = new Run(1, 20);
  private final Run second = new Run(2, 10);
  private final Run third = new Run(3, 10);

  private final class Run {
    final long id;
    final Life life;
    final MemoryLives lives = new MemoryLives();
    final List<Known> outrankedBy = new ArrayList<>();
    final LifeOrder order;

    Run(long id, long start) {
      this.id = id;
      life = new Life(0, start, 100 * id + start);
      lives.put(id, new Known(life, false));
      Set<Long> peers = Set.of(id % 3 + 1, (id + 1) % 3 + 1);
      order = new LifeOrder(id, random, lives, () -> peers, (life, _) -> outrankedBy.add(life));
    }

    Trust hears(Run sender) {
      return order.judge(sender.id, sender.order.stampFor(id));
    }
  }

  @Test
  void anEarlierLifeIsNotHeardAndIsToldWhy() {
    assertThat(second.hears(earlier)).isEqualTo(Trust.EVERYTHING);
    second.hears(later);
    later.hears(second);
    assertThat(second.hears(later)).isEqualTo(Trust.EVERYTHING);

    assertThat(second.hears(earlier)).isEqualTo(Trust.NOTHING);
    assertThat(second.order.judge(earlier.id, null)).isEqualTo(Trust.NOTHING);
    assertThat(earlier.hears(second)).isEqualTo(Trust.CALLS_OUT_OF_STEP);
    assertThat(earlier.outrankedBy).containsExactly(new Known(later.life, false));
    assertThat(second.hears(later)).isEqualTo(Trust.EVERYTHING);
  }

  @Test
  void aLateFrameOfAProcessThatHasEndedPutsNobodyOut() {
    LifeStamp late = later.order.stampFor(second.id);
    second.hears(earlier);
    earlier.hears(second);

    assertThat(second.order.judge(later.id, late)).isEqualTo(Trust.CALLS_OUT_OF_STEP);
    earlier.hears(second);

    assertThat(earlier.outrankedBy).isEmpty();
    assertThat(second.hears(earlier)).isEqualTo(Trust.EVERYTHING);
  }

  @Test
  void aLifeCountsOnlyOnceItIsDurable() {
    second.lives.unsynced.add(later.id);
    assertThat(second.hears(later)).isEqualTo(Trust.CALLS);
  }

  @Test
  void aNodeLearnsOfALifeFromAPeerThatHasHeardIt() {
    third.hears(earlier);
    second.hears(later);
    third.hears(second);

    assertThat(third.hears(earlier)).isEqualTo(Trust.NOTHING);
  }

  @Test
  void aListIsSentUntilItHasArrivedAndNothingCountsWithoutIt() {
    third.hears(second);
    assertThat(second.order.stampFor(third.id).list()).isNotEmpty();
    second.hears(third);
    third.hears(second);
    second.hears(third);
    assertThat(second.order.stampFor(third.id).list()).isEmpty();

    Run resumed = new Run(3, 10);
    resumed.lives.put(second.id, new Known(second.life, false));
    assertThat(resumed.hears(second)).isEqualTo(Trust.CALLS_OUT_OF_STEP);
    second.hears(resumed);
    assertThat(resumed.hears(second)).isEqualTo(Trust.EVERYTHING);
  }

  @Test
  void whatOnlyADiskRecallsBindsNoRunningPeerButIsToldToTheOneThatItIsAbout() {
    var recalled = new Known(later.life, true);
    second.lives.put(later.id, recalled);
    third.hears(second);
    earlier.hears(second);

    assertThat(second.hears(earlier)).isEqualTo(Trust.CALLS_OUT_OF_STEP);
    assertThat(third.hears(earlier)).isEqualTo(Trust.EVERYTHING);
    assertThat(earlier.outrankedBy).containsExactly(recalled);
  }

  @Test
  void aNodeThatIsAskingTakesWhatADiskOfItsOwnHistoryRecalls() {
    second.lives.put(later.id, new Known(later.life, true));
    third.lives.asking = true;
    third.lives.uncompared.add(second.id);
    assertThat(third.hears(second)).isEqualTo(Trust.CALLS);
    assertThat(third.hears(earlier)).isEqualTo(Trust.EVERYTHING);

    third.lives.uncompared.clear();
    assertThat(third.hears(second)).isEqualTo(Trust.EVERYTHING);
    assertThat(third.hears(earlier)).isEqualTo(Trust.CALLS_OUT_OF_STEP);
    assertThat(third.lives.voided).contains(earlier.id);

    Run onItsRightDisk = new Run(2, 30);
    third.hears(onItsRightDisk);
    onItsRightDisk.hears(third);
    third.hears(onItsRightDisk);
    assertThat(third.hears(earlier)).isEqualTo(Trust.EVERYTHING);
  }

  @Test
  void aDiskThatMayComeFromATrialKeepsWhatItRecallsToItself() {
    second.lives.put(later.id, new Known(later.life, true));
    second.lives.isSuspect = true;
    third.lives.asking = true;
    third.hears(second);
    assertThat(third.hears(earlier)).isEqualTo(Trust.EVERYTHING);

    second.lives.isSuspect = false;
    third.hears(second);
    assertThat(third.hears(earlier)).isEqualTo(Trust.CALLS_OUT_OF_STEP);
  }
}
