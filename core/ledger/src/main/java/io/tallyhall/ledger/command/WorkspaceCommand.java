package io.tallyhall.ledger.command;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Position;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.ledger.claims.DenialGrounds;
import io.tallyhall.ledger.limits.ChangeRule;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Moment;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.limits.Transition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Changes a whole workspace at its home, in one step.
 *
 * @param request given if the cause is {@code ASKED}
 * @param plan the one that the request names, the default, or the one that is applied
 * @param periods the current one of each limit that the leader expected it to put
 * @param grounds what shows that a budget whose usage is taken over lies wholly at home
 */
public record WorkspaceCommand(
    Position home,
    String workspace,
    Cause cause,
    @Nullable WorkspaceChange request,
    @Nullable Plan plan,
    long retentionMs,
    List<CurrentPeriod> periods,
    DenialGrounds grounds)
    implements Command.OfPlans {
  /** The order is part of the disk format. */
  public enum Cause {
    ASKED,
    /** A first call on a workspace that has never had a limit. */
    DEFAULT_PLAN,
    APPLIED_PLAN,
    /** The time has come for a change that waited, or for the next stage of a purge. */
    DUE
  }

  /** By the leader's calendar. */
  public record CurrentPeriod(String name, LimitSpec spec, Period period) {
    private void write(ByteWriter out) {
      spec.write(out.string(name));
      period.write(out);
    }

    private static CurrentPeriod read(ByteReader in) {
      return new CurrentPeriod(in.string(), LimitSpec.read(in), Period.read(in));
    }
  }

  /** What it would do to that limit set. */
  public Transition transition(ChangeRule rule, LimitSet before, long nowMs, boolean mayHaveHolds) {
    Moment now = new Moment(nowMs, retentionMs, mayHaveHolds);
    return switch (cause) {
      case ASKED -> Transition.of(rule, before, requireNonNull(request).action(), plan, now);
      case DEFAULT_PLAN -> Transition.ofDefault(rule, before, requireNonNull(plan));
      case APPLIED_PLAN -> Transition.ofApplied(rule, before, requireNonNull(plan));
      case DUE -> Transition.ofDue(rule, before, now);
    };
  }

  public WorkspaceCommand with(List<CurrentPeriod> newPeriods, DenialGrounds newGrounds) {
    return new WorkspaceCommand(
        home, workspace, cause, request, plan, retentionMs, newPeriods, newGrounds);
  }

  public @Nullable Period periodOf(PlanLimit put) {
    return periods.stream()
        .filter(each -> each.name.equals(put.name()) && each.spec.equals(put.spec()))
        .map(CurrentPeriod::period)
        .findAny()
        .orElse(null);
  }

  @Override
  public void write(ByteWriter out) {
    CommandCodec.start(Tag.CHANGE_WORKSPACE, this, out)
        .u8(cause.ordinal())
        .optional(request, WorkspaceChange::write)
        .optional(plan, Plan::write);
    grounds.write(out.varint(retentionMs).list(periods, CurrentPeriod::write));
  }

  static WorkspaceCommand read(Position home, ByteReader in) {
    var command =
        new WorkspaceCommand(
            home,
            in.string(),
            in.oneOf(Cause.values()),
            in.optional(WorkspaceChange::read),
            in.optional(Plan::read),
            in.varint(),
            in.list(CurrentPeriod::read),
            DenialGrounds.read(in));
    if (command.cause != Cause.DUE
        && (command.cause == Cause.ASKED ? command.request : command.plan) == null) {
      throw new MalformedException("a change of a workspace lacks its content");
    }
    return command;
  }
}
