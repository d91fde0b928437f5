package io.tallyhall.range;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.ListMembers;
import io.tallyhall.api.Op;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.Request;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.Status;
import io.tallyhall.api.SubjectKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Calls in turn, through cuts, splits and new leaders, against plain counters. */
class SubjectsModelTest {
  private static final Map<Per, String> NAMES =
      Map.of(Per.WORKSPACE, "tokens", Per.SUBJECT, "each", Per.MEMBER, "keys");

  private final class Counter {
    final Per level;
    @Nullable Long override;
    long used;
    long held;
    long overage;

    Counter(Per level) {
      this.level = level;
    }

    long size() {
      return requireNonNullElse(override, sizes[level.ordinal()]);
    }

    Map<String, Long> overrides() {
      return override == null ? Map.of() : Map.of(requireNonNull(NAMES.get(level)), override);
    }

    boolean fits(long amount) {
      return amount <= Math.max(0, size() - used - held - overage);
    }

    void work(long released, long work) {
      held -= released;
      used += Math.min(released, work);
      overage += Math.max(0, work - released);
      long repaid = Math.clamp(size() - used - held, 0, overage);
      used += repaid;
      overage -= repaid;
    }
  }

  private record Open(String key, Party party, long held) {}

  private final Rig rig = new Rig();
  private final long[] sizes = new long[3];
  private final Map<Party, Counter> counters = new HashMap<>();
  private final List<Open> open = new ArrayList<>();
  private final List<Request.Decide> decided = new ArrayList<>();
  private final Random random = new Random();

  static IntStream seeds() {
    return IntStream.range(0, 24);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyAnswerAndReadIsThatOfTheModel(int seed) {
    random.setSeed(seed);
    put(Per.WORKSPACE, seed % 2 == 0 ? 1_000_000 : 300);
    put(Per.SUBJECT, 60);
    put(Per.MEMBER, 40);
    for (int step = 0; step < 250; step++) {
      Party party = Party.of("u" + random.nextInt(6), "m" + random.nextInt(2));
      String key =
          random.nextBoolean()
              ? "k" + step
              : SubjectKey.of(random.nextInt(4) == 0 ? Party.of("u0") : party, "k" + step);
      act(party, key, random.nextInt(12));
      rig.settle();
      compareMembersOf(party.upTo(Per.SUBJECT), 1 + step % 2);
      counters.forEach(this::compare);
    }
    rig.assertSound();
  }

  private void act(Party party, String key, long amount) {
    Amounts amounts = Rig.tokens(amount);
    switch (random.nextInt(16)) {
      case 0, 1, 2 -> {
        if (admit(Request.Decide.charge(Rig.SHOP, key, amounts).by(party))) {
          of(party).forEach(it -> it.work(0, amount));
        }
      }
      case 3, 4, 5 -> {
        if (admit(Request.Decide.reserve(Rig.SHOP, key, amounts, 7_200_000).by(party))) {
          of(party).forEach(it -> it.held += amount);
          open.add(new Open(key, party, amount));
        }
      }
      case 6, 7, 8 -> {
        if (!open.isEmpty()) {
          settle(open.remove(random.nextInt(open.size())), amount);
        }
      }
      case 9 -> {
        assertThat(rig.ask(Request.Decide.record(Rig.SHOP, key, amounts).by(party)).status())
            .isEqualTo(Status.COMMITTED);
        of(party).forEach(it -> it.work(0, amount));
      }
      case 10 -> admit(Request.Decide.check(Rig.SHOP, amounts).by(party));
      case 11 -> {
        Per level = Per.values()[random.nextInt(3)];
        put(level, Math.max(0, sizes[level.ordinal()] + random.nextInt(-30, 40)));
      }
      case 12 -> {
        Party of = random.nextBoolean() ? party : Party.of(requireNonNull(party.subject()));
        Long size = random.nextInt(3) == 0 ? null : (Long) random.nextLong(150);
        rig.ask(new SetOverride(Rig.SHOP, of, requireNonNull(NAMES.get(of.level())), size, 0));
        counter(of).override = size;
      }
      case 13 -> {
        if (!decided.isEmpty()) {
          resend(decided.get(random.nextInt(decided.size())), party);
        }
      }
      case 14 -> rig.ranges.get(random.nextInt(rig.ranges.size())).changeLeader(true);
      default -> {
        if (rig.ranges.size() < 5) {
          rig.split(3);
        }
      }
    }
  }

  private boolean admit(Request.Decide request) {
    long amount = request.amounts().value(0);
    Answer answer = rig.ask(request);
    boolean fits = of(request.party()).stream().allMatch(it -> it.fits(amount));
    assertThat(answer.status())
        .as("%s: %s", request, answer)
        .isEqualTo(fits ? Status.ALLOWED : Status.DENIED);
    if (answer instanceof Answer.Denied denied) {
      Counter named =
          of(request.party()).stream()
              .filter(it -> denied.limit().equals(NAMES.get(it.level)))
              .findAny()
              .orElseThrow();
      assertThat(named.fits(amount)).isFalse();
      assertThat(denied.subject())
          .isEqualTo(named.level == Per.SUBJECT ? request.party().subject() : null);
      assertThat(denied.member())
          .isEqualTo(named.level == Per.MEMBER ? request.party().member() : null);
    }
    if (request.op() != Op.CHECK) {
      decided.add(request);
    }
    return fits;
  }

  private void resend(Request.Decide request, Party other) {
    assertThat(rig.ask(request)).asString().contains("replayed=true");
    assertThat(rig.ask(request.by(Party.NONE)).status()).isEqualTo(Status.MISMATCH);
    assertThat(rig.ask(request.by(other)).status() == Status.MISMATCH)
        .isEqualTo(!other.equals(request.party()));
    assertThat(((Answer.Found) rig.ask(Request.Decide.lookup(Rig.SHOP, request.key()))).party())
        .isEqualTo(request.party());
  }

  private void settle(Open hold, long work) {
    List<Counter> own = of(hold.party);
    switch (random.nextInt(4)) {
      case 0 -> {
        assertThat(rig.ask(Request.Decide.release(Rig.SHOP, hold.key)).status())
            .isEqualTo(Status.RELEASED);
        own.forEach(it -> it.work(hold.held, 0));
      }
      case 1 -> {
        var report =
            Request.Decide.report(Rig.SHOP, hold.key, Rig.tokens(0), 60_000)
                .growingTo(Rig.tokens(hold.held + work));
        boolean fits = own.stream().allMatch(it -> it.fits(work));
        assertThat(((Answer.Reported) rig.ask(report)).grown()).isEqualTo(fits);
        own.forEach(it -> it.held += fits ? work : 0);
        open.add(new Open(hold.key, hold.party, hold.held + (fits ? work : 0)));
      }
      default -> {
        boolean fits = own.stream().allMatch(it -> it.fits(work - hold.held));
        var committed =
            (Answer.Committed) rig.ask(Request.Decide.commit(Rig.SHOP, hold.key, Rig.tokens(work)));
        assertThat(committed.shortfall().isEmpty()).isEqualTo(fits);
        long late = random.nextInt(3);
        rig.ask(Request.Decide.finalReport(Rig.SHOP, hold.key, Rig.tokens(work + late)));
        own.forEach(it -> it.work(hold.held, work));
        own.forEach(it -> it.work(0, late));
      }
    }
  }

  private void compare(Party party, Counter model) {
    model.work(0, 0);
    LimitUsage row =
        party.isNone()
            ? rig.usage()
            : ((Answer.Usage) rig.ask(new ReadSubject(Rig.SHOP, party, null))).limits().getFirst();
    assertThat(List.of(row.limit(), row.used(), row.held(), row.overage()))
        .as("%s", party)
        .containsExactly(
            Math.max(model.size(), model.used + model.held), model.used, model.held, model.overage);
  }

  /** A member with nothing to show need not be listed. */
  private void compareMembersOf(Party subject, int pageSize) {
    Map<Party, List<Object>> expected = new HashMap<>();
    Map<Party, List<Object>> listed = new HashMap<>();
    for (ListMembers list = new ListMembers(Rig.SHOP, subject, pageSize); list != null; ) {
      var page = (Answer.Members) rig.ask(list);
      assertThat(page.subjectOverrides()).isEqualTo(counter(subject).overrides());
      assertThat(page.members()).hasSizeLessThanOrEqualTo(pageSize);
      for (Answer.Member member : page.members()) {
        Party party = Party.of(subject.subject(), requireNonNull(member.name()));
        LimitUsage row = member.usage().getFirst();
        List<Object> figures = List.of(row.used(), row.held(), row.overage(), member.overrides());
        assertThat(listed.put(party, figures)).isNull();
      }
      list = page.next() == null ? null : list.from(page.next());
    }
    counters.forEach(
        (party, it) -> {
          it.work(0, 0);
          boolean isBlank = it.used + it.held + it.overage == 0 && it.override == null;
          if (it.level == Per.MEMBER
              && party.upTo(Per.SUBJECT).equals(subject)
              && (!isBlank || listed.containsKey(party))) {
            expected.put(party, List.of(it.used, it.held, it.overage, it.overrides()));
          }
        });
    assertThat(listed).isEqualTo(expected);
  }

  private void put(Per level, long size) {
    sizes[level.ordinal()] = size;
    LimitSpec spec = LimitSpec.of("tokens", PeriodKind.MONTH).withPer(level);
    rig.ask(new Request.PutLimit(Rig.SHOP, requireNonNull(NAMES.get(level)), spec, size, null, 0));
  }

  private List<Counter> of(Party party) {
    return List.of(
        counter(Party.NONE), counter(Party.of(requireNonNull(party.subject()))), counter(party));
  }

  private Counter counter(Party party) {
    return counters.computeIfAbsent(party, _ -> new Counter(party.level()));
  }
}
