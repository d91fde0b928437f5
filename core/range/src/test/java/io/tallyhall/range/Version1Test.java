package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.api.bytes.ByteWriter;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Entries and images that release 0.1 wrote for a daily limit in a zone 8 hours behind UTC.
 *
 * <ul>
 *   <li>15 January: 500 of 1,000 is charged, then come a cut to 100, a grant of 200 and a raise to
 *       150, which took the grant away. The key "denied" is denied.
 *   <li>16 January: "k1" holds 10.
 *   <li>17 January: a split hands the hold to the second range, where "k3" is charged 120.
 * </ul>
 */
class Version1Test {
  private final Rig rig = new Rig();

  @ParameterizedTest
  @ValueSource(ints = {-8, -7, -9})
  void theLogReplaysToWhatWasAcknowledgedEvenUnderOtherZoneRules(int hours) throws IOException {
    rig.zones = _ -> ZoneOffset.ofHours(hours);
    replayLog();

    assertThat(rig.charge("denied", 1).status()).isEqualTo(Status.DENIED);
    assertThat(((Answer.Allowed) rig.charge("k3", 120)).replayed()).isTrue();
    assertUsage();
  }

  @ParameterizedTest
  @ValueSource(ints = {-8, -7, -9, -13})
  void imagesKeepTheirPeriodsUnderOtherZoneRules(int hours) throws IOException {
    rig.zones = _ -> ZoneOffset.ofHours(hours);
    restoreImages();

    assertThat(rig.usage().periodStartMs()).isEqualTo(ms("2027-01-17T08:00:00Z"));
    assertUsage();
  }

  @Test
  void aDenialsResetIsTheStoredEndOfItsPeriod() throws IOException {
    rig.zones = _ -> ZoneOffset.ofHours(-7);
    restoreImages();
    long decidedAtMs = ms("2027-01-15T12:00:00Z");
    rig.put(Position.of(SHOP, "denied"), decidedAtMs, new byte[] {1, 0, 1, 0}, 4);

    assertThat(rig.charge("denied", 1))
        .isEqualTo(new Answer.Denied(decidedAtMs, "tokens", ms("2027-01-16T08:00:00Z"), true));
  }

  @Test
  void aGrantInAnImageOutlivesItsPeriod() throws IOException {
    rig.zones = _ -> ZoneOffset.ofHours(-8);
    restoreImages();
    for (int day = 0; day < 50; day++) {
      rig.skipTo(ms("2027-01-18T12:00:00Z") + day * 86_400_000L);
      rig.usage();
    }

    assertThat(rig.ask(new Request.Grant(SHOP, "tokens", "g", 200)))
        .isEqualTo(new Answer.Granted(200, ms("2027-01-15T08:00:00Z"), true));
  }

  @Test
  void aLogThatNeedsAnUnknownZoneIsRefusedByName() {
    assertThatThrownBy(this::replayLog).hasMessageContaining("America/Vancouver");
  }

  @Test
  void aCommitAboveItsHoldStillChargesEveryLimitWhatFitsTheTightest() {
    rig.put("tokens", 10_000);
    rig.ask(
        new Request.PutLimit(SHOP, "rate", LimitSpec.of("tokens", PeriodKind.DAY), 100, null, 0));
    rig.reserve("k", 50, 60_000);
    // The format and time; a commit's tag and key; 400 on meter 0, not kept open, with no proof.
    ByteWriter entry = new ByteWriter().u8(1).varint(rig.millis()).u8(2);
    Position.of(SHOP, "k").write(entry);
    entry.varint(0).varint(400).bool(false).varint(0);
    rig.ranges.getFirst().machine.apply(entry.toArray(), null);

    assertThat(((Answer.Usage) rig.ask(new Request.ReadUsage(SHOP, null))).limits())
        .extracting(LimitUsage::used, LimitUsage::overage)
        .containsExactly(tuple(100L, 0L), tuple(100L, 0L));
    assertThat(rig.ask(Decide.commit(SHOP, "k", tokens(400))))
        .isEqualTo(new Answer.Committed(tokens(100), tokens(300), true));
  }

  private void assertUsage() {
    assertThat(rig.ask(Decide.commit(SHOP, "k1", tokens(25))).status()).isEqualTo(Status.COMMITTED);
    assertThat(limitAndUsedOn(15)).containsExactly(500L, 500L);
    assertThat(limitAndUsedOn(16)).containsExactly(150L, 25L);
    assertThat(limitAndUsedOn(17)).containsExactly(150L, 120L);
    assertThat(rig.charge("too much", 31).status()).isEqualTo(Status.DENIED);
    assertThat(rig.charge("the rest", 30).status()).isEqualTo(Status.ALLOWED);
  }

  private List<Long> limitAndUsedOn(int day) {
    Request read = new Request.ReadUsage(SHOP, ms("2027-01-" + day + "T09:00:00Z"));
    LimitUsage usage = ((Answer.Usage) rig.ask(read)).limits().getFirst();
    return List.of(usage.limit(), usage.used());
  }

  private void replayLog() throws IOException {
    for (String[] words : lines("version-1-log.txt")) {
      if (words[0].equals("split")) {
        Rig.Range parent = rig.ranges.getFirst();
        var inside = List.of(new Bounds(Position.of(SHOP, "k1"), Position.MAX));
        parent.machine.prepareVersion1Split(inside);
        parent.follower.prepareVersion1Split(inside);
        splitInTwo();
      } else {
        Rig.Range range = rig.ranges.get(Integer.parseInt(words[1]));
        range.machine.apply(HexFormat.of().parseHex(words[2]), null);
        range.follower.apply(HexFormat.of().parseHex(words[2]), null);
      }
    }
    rig.ranges.forEach(range -> range.changeLeader(true));
  }

  private void restoreImages() throws IOException {
    splitInTwo();
    for (String[] words : lines("version-1-images.txt")) {
      rig.ranges
          .get(Integer.parseInt(words[1]))
          .restore(Stream.of(words).skip(2).map(HexFormat.of()::parseHex).toList());
    }
  }

  private void splitInTwo() {
    rig.split(2);
    rig.settle();
  }

  private static List<String[]> lines(String resource) throws IOException {
    try (InputStream in = Version1Test.class.getResourceAsStream(resource)) {
      return new String(in.readAllBytes(), UTF_8).lines().map(line -> line.split(" ")).toList();
    }
  }

  private static long ms(String instant) {
    return Instant.parse(instant).toEpochMilli();
  }
}
