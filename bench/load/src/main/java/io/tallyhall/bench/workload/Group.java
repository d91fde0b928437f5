package io.tallyhall.bench.workload;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Rules;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Workspaces with like traffic. */
public record Group(
    @JsonProperty(required = true) String name,
    @JsonProperty(required = true) int count,
    double zipf,
    @Nullable Double shiftEveryS,
    @JsonProperty(required = true) RateCurve rate,
    @Nullable Double tickMs,
    @JsonProperty(required = true) Mix mix,
    @JsonProperty(required = true) Distribution amount,
    @JsonProperty(required = true) List<Limit> limits,
    @Nullable Holds holds,
    @JsonProperty(required = true) KeyShapes keys,
    @JsonProperty(required = true) Client client,
    long history,
    int servers,
    int labels,
    boolean defaultPlan,
    @Nullable Subjects subjects) {
  private static final int REHEARSAL_WORKSPACES = 200;
  private static final int REHEARSAL_SUBJECTS = 50;

  public Group {
    Rules.checkText("name", name);
    Checks.that(name.length() <= 50, "name must have at most 50 characters");
    Checks.within("count", count, 1, 10_000_000);
    Checks.within("zipf", zipf, 0, 20);
    Checks.within(
        "shift_every_s", shiftEveryS == null ? 1 : shiftEveryS, 0.001, Checks.MAX_SECONDS);
    Checks.within("tick_ms", tickMs == null ? 1 : tickMs, 0.001, Checks.MAX_MILLIS);
    Checks.within("the number of limits", limits.size(), 1, 32);
    Checks.within("servers", servers, 0, 1_024);
    Checks.within("labels", labels, 0, 100_000);
    Checks.that(
        !defaultPlan || limits.stream().allMatch(limit -> limit.size != null && limit.per == null),
        "with default_plan, each limit must have a size and no per");
    Checks.within("history", (double) history, 0, 1e11);
    Checks.that(holds != null || mix.reserve() == 0, "holds is required with reserve");
    for (Limit limit : limits) {
      Checks.that(
          limit.period() != PeriodKind.CONCURRENT || mix.charge() == 0,
          "a concurrent limit allows no charge");
      Checks.that(limit.level() == Per.WORKSPACE || subjects != null, "per needs subjects");
      Checks.that(
          limit.level() != Per.MEMBER || (subjects != null && subjects.members() > 0),
          "per member needs members");
    }
  }

  public record Mix(
      double check, double charge, double reserve, double record, double usage, double putLimit) {
    public Mix {
      Checks.shares("the shares of mix", check, charge, reserve, record, usage, putLimit);
    }
  }

  /** Who makes each workspace's requests. */
  public record Subjects(
      @JsonProperty(required = true) int count, double zipf, int members, boolean ownKeys) {
    public Subjects {
      Checks.within("count", count, 1, 100_000_000);
      Checks.within("zipf", zipf, 0, 20);
      Checks.within("members", members, 0, 1_000_000);
    }
  }

  public enum Unit {
    AMOUNT,
    REQUEST
  }

  public record Limit(
      @JsonProperty(required = true) PeriodKind period,
      @Nullable Unit unit,
      @Nullable Long size,
      @Nullable Double cover,
      double used,
      @Nullable Integer shards,
      @Nullable Per per,
      boolean sliding,
      boolean soft,
      @Nullable List<Integer> alertAt) {
    public Limit {
      Checks.that(
          List.of(
                  PeriodKind.SECOND,
                  PeriodKind.CONCURRENT,
                  PeriodKind.MINUTE,
                  PeriodKind.HOUR,
                  PeriodKind.DAY,
                  PeriodKind.MONTH)
              .contains(period),
          "period must be second, minute, hour, day, month or concurrent");
      Checks.that((size == null) != (cover == null), "a limit has either size or cover");
      Rules.checkAmount("size", size == null ? 0 : size);
      Checks.within("cover", cover == null ? 0 : cover, 0, 1e12);
      Checks.within("used", used, 0, 1);
      Checks.that(cover == null || used < 1, "used must be below 1 with cover");
      Checks.within("shards", shards == null ? 1 : shards, 1, 1_024);
      Checks.that(
          (per == null && !sliding && period != PeriodKind.CONCURRENT)
              || (cover == null && used == 0),
          "per, sliding and concurrent go with size alone");
      var _ =
          LimitSpec.of("any", period)
              .withSliding(sliding)
              .withSoft(soft)
              .withPer(per == null ? Per.WORKSPACE : per)
              .withAlertAt(percentages(alertAt));
    }

    public long[] percentages() {
      return percentages(alertAt);
    }

    private static long[] percentages(@Nullable List<Integer> given) {
      return given == null ? new long[0] : given.stream().mapToLong(Long::valueOf).toArray();
    }

    public Per level() {
      return per == null ? Per.WORKSPACE : per;
    }

    public long cost(long amount) {
      return unit == Unit.REQUEST ? 1 : amount;
    }
  }

  public record Holds(
      @JsonProperty(required = true) Distribution extra,
      @JsonProperty(required = true) Distribution holdMs,
      @JsonProperty(required = true) double ttlS,
      double commit,
      double release,
      double abandon,
      @Nullable Double reportMs,
      boolean grow) {
    public Holds {
      Checks.within("report_ms", reportMs == null ? 1 : reportMs, 1, Checks.MAX_MILLIS);
      Checks.that(reportMs != null || !grow, "grow needs report_ms");
      Checks.within("ttl_s", ttlS, 0.001, Checks.MAX_SECONDS);
      Checks.shares("commit, release and abandon", commit, release, abandon);
    }
  }

  /** Like traffic that builds up slowly, on a few workspaces that are neither hot nor short. */
  Group rehearsal(double seconds) {
    List<Limit> ample =
        limits.stream()
            .map(
                it ->
                    new Limit(
                        PeriodKind.MONTH,
                        it.unit,
                        Rules.MAX_AMOUNT,
                        null,
                        0,
                        null,
                        it.per,
                        false,
                        false,
                        null))
            .toList();
    return new Group(
        name,
        REHEARSAL_WORKSPACES,
        0,
        null,
        rate.rampedUp(0.8 * seconds),
        tickMs,
        mix,
        amount,
        ample,
        holds,
        keys,
        client,
        0,
        0,
        labels,
        false,
        subjects == null
            ? null
            : new Subjects(REHEARSAL_SUBJECTS, 0, Math.min(2, subjects.members), subjects.ownKeys));
  }

  /** With the settlements and resends that follow, but without retries. */
  public double callsPerArrival() {
    double keyed = mix.charge() + mix.reserve() + mix.record();
    return 1
        + (holds == null ? 0 : mix.reserve() * (holds.commit() + holds.release()))
        + keyed * client.resendList().stream().mapToDouble(Client.Resend::share).sum();
  }

  /**
   * About the cores that one part needs to send its share. A call costs 6 us, and a frame 30 more;
   * a connection sends a frame for each call, but at most one a millisecond.
   */
  public double generatorCores(double scale, int parts, int nodes) {
    double calls = rate.peak() * callsPerArrival() * scale / parts;
    double connections = Math.ceil(client.callerCount() * scale / parts) * nodes;
    return calls * 6e-6 + Math.min(calls, connections * 1_000) * 30e-6;
  }

  /** The spread that the file fixes, or 0 if the service decides. */
  public int shards() {
    return limits.stream().map(Limit::shards).filter(Objects::nonNull).reduce(0, Math::max);
  }
}
