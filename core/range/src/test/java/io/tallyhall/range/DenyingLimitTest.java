package io.tallyhall.range;

import static io.tallyhall.range.PlansTest.decided;
import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceEdit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DenyingLimitTest {
  @ParameterizedTest
  @CsvSource({"4, 1, month", "4, 4, month", "3, 1, minute", "3, 4, minute"})
  void fromFormat4ADenialNamesTheFullLimitThatResetsLast(int format, int ways, String named) {
    Rig rig = new Rig(format);
    put(rig, PeriodKind.MINUTE, 10);
    put(rig, PeriodKind.MONTH, 10);
    put(rig, PeriodKind.HOUR, 10);
    put(rig, PeriodKind.LIFETIME, 1_000);
    if (ways > 1) {
      rig.split(ways);
      rig.settle();
    }
    assertThat(rig.ask(Decide.reserve(SHOP, rig.keyIn(0), tokens(10), 30_000)).status())
        .isEqualTo(Status.ALLOWED);

    // In a split workspace the smaller amount needs home's verdict, and the larger does not.
    for (long amount : new long[] {1, 11}) {
      Decide charge = Decide.charge(SHOP, rig.keyIn(ways - 1), tokens(amount));
      assertThat(((Answer.Denied) rig.ask(charge)).limit()).isEqualTo(named);
      assertThat(((Answer.Denied) rig.ask(charge)).limit()).isEqualTo(named);
      assertThat(((Answer.Denied) rig.ask(Decide.check(SHOP, tokens(amount)))).limit())
          .isEqualTo("month");
    }
    rig.settle();
    rig.assertSound();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aCheckThatASubjectHasNoRoomForNamesWhatAChargeWould(int ways) {
    Rig rig = Rig.withLimit(100, ways);
    LimitSpec each = LimitSpec.of("tokens", PeriodKind.HOUR).withPer(Per.SUBJECT);
    decided(rig, new Request.PutLimit(SHOP, "each", each, 10, null, 0));
    List<Party> users = IntStream.range(0, 10).mapToObj(i -> Party.of("user" + i)).toList();
    for (Party user : users) {
      decided(rig, Decide.charge(SHOP, "first-" + user.subject(), tokens(10)).by(user));
      if (!user.equals(users.getLast())) {
        assertBothName(rig, user, "each", "early");
      }
    }
    rig.pass(3_000);
    users.forEach(user -> assertBothName(rig, user, "tokens", "late"));

    PlansTest.put(rig, new WorkspaceEdit(null, null, null, null, true));
    users.forEach(user -> assertBothName(rig, user, "", "suspended"));
  }

  /** Holds fill the month, so no range but home can know that it is full. */
  @ParameterizedTest
  @CsvSource({"1, SUBJECT", "4, SUBJECT", "4, WORKSPACE"})
  void aDenialWaitsToLearnWhetherALaterLimitIsFullToo(int ways, Per level) {
    Rig rig = Rig.withLimit(1_000, ways);
    LimitSpec hourly = LimitSpec.of("tokens", PeriodKind.HOUR).withPer(level);
    String hold = rig.keyIn(0);
    decided(rig, Decide.reserve(SHOP, hold, tokens(990), 60_000));
    decided(rig, new Request.PutLimit(SHOP, "hour", hourly, 10, null, 0));
    List<Party> users = IntStream.range(0, 10).mapToObj(i -> Party.of("user" + i)).toList();
    rig.pass(1_000);

    users.forEach(user -> assertThat(deny(rig, user, "full")).isEqualTo("tokens"));
    decided(rig, Decide.release(SHOP, hold));
    users.forEach(user -> assertThat(deny(rig, user, "free")).isEqualTo("hour"));

    rig.settle();
    rig.assertSound();
  }

  /** Only a range's share of the month is too small, or the pool is and its count cannot end. */
  @ParameterizedTest
  @CsvSource({"0, 500", "3, 999", "0, 999"})
  void aFullUserIsDeniedWhileAnotherRangeIsAway(int away, long amount) {
    Rig rig = withAnHourlyLimitForEach();
    decided(rig, Decide.charge(SHOP, rig.keyIn(3), tokens(1)).by(userIn(rig, 3)));
    decided(rig, Decide.reserve(SHOP, rig.keyIn(3), tokens(1), 60_000).by(userIn(rig, 3)));
    Rig.Range absent = rig.ranges.get(away);
    absent.frozen = true;
    rig.delivers = message -> !absent.bounds.contains(message.to());

    for (int range = 0; range < 4; range++) {
      if (range != away) {
        Party user = userIn(rig, range);
        Decide charge = Decide.charge(SHOP, rig.keyIn(range), tokens(amount));
        Decide reserve = Decide.reserve(SHOP, rig.keyIn(range), tokens(amount), 1_000);
        for (Decide call : List.of(charge, reserve, Decide.check(SHOP, tokens(amount)))) {
          assertThat(rig.ask(call.by(user)))
              .isInstanceOfSatisfying(
                  Answer.Denied.class, it -> assertThat(it.limit()).isEqualTo("hour"));
        }
      }
    }
    absent.frozen = false;
    rig.delivers = _ -> true;
    rig.pass(1_000);
    rig.assertSound();
  }

  @Test
  void aFloodOfDenialsMakesNoClaims() {
    Rig rig = withAnHourlyLimitForEach();
    Party user = userIn(rig, 2);
    rig.ranges.getFirst().frozen = true;
    List<Rig.SentMessage> sent = new ArrayList<>();
    rig.delivers = sent::add;

    List<List<Answer>> answers =
        IntStream.range(0, 200)
            .mapToObj(i -> rig.send(Decide.charge(SHOP, rig.keyIn(2), tokens(11 + i)).by(user)))
            .toList();
    rig.settle();

    assertThat(answers)
        .allSatisfy(it -> assertThat(it).singleElement().isInstanceOf(Answer.Denied.class));
    assertThat(rig.ranges.getFirst().log).isEmpty();
    assertThat(sent).hasSizeLessThan(10);
  }

  private static Rig withAnHourlyLimitForEach() {
    Rig rig = Rig.withLimit(1_000, 4);
    LimitSpec hourly = LimitSpec.of("tokens", PeriodKind.HOUR).withPer(Per.SUBJECT);
    decided(rig, new Request.PutLimit(SHOP, "hour", hourly, 10, null, 0));
    rig.pass(1_000);
    return rig;
  }

  private static Party userIn(Rig rig, int range) {
    long workspace = Position.home(SHOP).workspace();
    return IntStream.range(0, 1_000)
        .mapToObj(i -> Party.of("user" + i))
        .filter(it -> rig.ranges.get(range).bounds.contains(it.rowAt(workspace, 0, Per.SUBJECT)))
        .findFirst()
        .orElseThrow();
  }

  private static String deny(Rig rig, Party user, String prefix) {
    Decide charge = Decide.charge(SHOP, prefix + user.subject(), tokens(11)).by(user);
    var denial = (Answer.Denied) decided(rig, charge);
    assertThat(decided(rig, charge))
        .usingRecursiveComparison()
        .ignoringFields("replayed")
        .isEqualTo(denial);
    return denial.limit();
  }

  private static void assertBothName(Rig rig, Party user, String limit, String prefix) {
    var check = (Answer.Denied) decided(rig, Decide.check(SHOP, tokens(1)).by(user));
    Decide charge = Decide.charge(SHOP, prefix + user.subject(), tokens(1)).by(user);
    assertThat(decided(rig, charge))
        .usingRecursiveComparison()
        .ignoringFields("decidedAtMs")
        .isEqualTo(check);
    assertThat(check.limit()).isEqualTo(limit);
  }

  private static void put(Rig rig, PeriodKind period, long size) {
    String name = period.name().toLowerCase(Locale.ROOT);
    rig.ask(new Request.PutLimit(SHOP, name, LimitSpec.of("tokens", period), size, null, 0));
  }
}
