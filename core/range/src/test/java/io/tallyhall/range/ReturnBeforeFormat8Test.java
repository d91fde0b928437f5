package io.tallyhall.range;

import static io.tallyhall.range.PlansTest.decided;
import static io.tallyhall.range.Rig.SHOP;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A split workspace's account outlasts a purge, and in format 7 so do its remembered changes. */
class ReturnBeforeFormat8Test {
  private final Rig rig = Rig.withLimit(100, 2, 7);

  @BeforeEach
  void upgradeAPlanAndBePurged() {
    decided(rig, raise("upgrade"));
    decided(rig, WorkspaceChange.delete(SHOP, true, 0));
    passTwoDays();
    assertThat(decided(rig, new Request.ReadUsage(SHOP, null, true)).status())
        .isEqualTo(Status.NOT_FOUND);
  }

  @Test
  void anOldKeyIsNewIfItReturnsInFormat8() {
    rig.clusterFormat = 8;
    rig.put("tokens", 100);

    assertRaisedBy("upgrade");
  }

  @Test
  void andIfItHadReturnedBefore() {
    rig.put("tokens", 100);
    rig.clusterFormat = 8;

    assertRaisedBy("upgrade");
  }

  @Test
  void aChangeThatEitherLifeMayHaveMadeIsRefused() {
    rig.put("tokens", 100);
    rig.put("tokens", 1_000);
    rig.put("tokens", 500);
    rig.clusterFormat = 8;

    assertThat(decided(rig, raise("upgrade")).status()).isEqualTo(Status.CONFLICT);
    assertThat(rig.usage().limit()).isEqualTo(500);
    assertRaisedBy("another");
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 8})
  void aLateCopyOfTheSecondLifeStillReplays(int formatOfTheChange) {
    rig.put("tokens", 100);
    rig.clusterFormat = formatOfTheChange;
    // Under format 8 its version is one that the first life had too.
    for (int size = 101; formatOfTheChange == 7 && size < 105; size++) {
      rig.put("tokens", size);
    }
    Answer first = decided(rig, raise("again"));
    rig.put("tokens", 500);
    rig.clusterFormat = 8;
    passTwoDays();

    assertThat(decided(rig, raise("again"))).isEqualTo(first);
    assertThat(rig.usage().limit()).isEqualTo(500);
    rig.assertSound();
  }

  @Test
  void anotherKeyWorksThen() {
    rig.put("tokens", 100);
    rig.clusterFormat = 8;

    assertRaisedBy("another");
  }

  private void passTwoDays() {
    for (int hours = 0; hours < 52; hours++) {
      rig.skipTo(rig.millis() + 3_600_000);
      rig.pass(400);
    }
  }

  private void assertRaisedBy(String key) {
    decided(rig, raise(key));
    assertThat(rig.usage().limit()).isEqualTo(1_000);
    rig.assertSound();
  }

  private static Request raise(String key) {
    LimitSpec monthly = LimitSpec.of("tokens", PeriodKind.MONTH);
    return new Request.PutLimit(SHOP, "tokens", monthly, 1_000, null, 0).withKey(key);
  }
}
