package io.tallyhall.ledger.limits;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.api.WorkspaceView;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What is set for a workspace as a whole. Its {@link LimitSet} carries this to every holder.
 *
 * @param version what a change's {@code if_version} is compared with
 * @param own all the fields that have been put, but for the plan
 * @param plan as it was when the workspace got it
 * @param beganOnTheDefault whether a call brought it the default plan, from cluster format 7
 */
public record WorkspaceSettings(
    long version,
    WorkspaceEdit own,
    @Nullable Plan plan,
    @Nullable Scheduled scheduled,
    Lifecycle life,
    boolean beganOnTheDefault) {
  /** So far above 1 that a log which merely lacks some changes does not look the same. */
  public static final long VERSION_OF_THE_DEFAULT = 1_000_000;

  /** In the stored version. */
  private static final long BEGAN_ON_THE_DEFAULT = 1L << 62;

  public static final WorkspaceSettings NONE =
      new WorkspaceSettings(0, WorkspaceEdit.NONE, null, null, Lifecycle.FIRST, false);

  /** A change that waits, with its plan as that was when the change was put or the plan applied. */
  public record Scheduled(WorkspaceView.Pending change, @Nullable Plan plan) {
    public Scheduled {
      plan = plan == null ? null : Alike.shared(plan);
    }

    static Scheduled of(long fromMs, WorkspaceEdit edit, @Nullable Plan plan) {
      return new Scheduled(
          new WorkspaceView.Pending(fromMs, edit, plan == null ? 0 : plan.version(), null), plan);
    }

    private void write(ByteWriter out) {
      change.write(out);
      out.optional(plan, Plan::write);
    }

    private static Scheduled read(ByteReader in) {
      return new Scheduled(WorkspaceView.Pending.read(in), in.optional(Plan::read));
    }
  }

  public WorkspaceSettings {
    own = own.equals(WorkspaceEdit.NONE) ? WorkspaceEdit.NONE : own;
    plan = plan == null ? null : Alike.shared(plan);
    life = life.equals(Lifecycle.FIRST) ? Lifecycle.FIRST : life;
  }

  public boolean itemises() {
    return requireNonNullElse(own.itemise(), plan != null && plan.itemise());
  }

  public boolean isSuspended() {
    return Objects.equals(own.suspended(), true);
  }

  /** When home must next change it unasked; {@link Answer#NEVER} if it need not. */
  public long dueAtMs() {
    return scheduled == null || scheduled.change.refusal() != null
        ? life.nextStageAtMs()
        : scheduled.change.fromMs();
  }

  public WorkspaceSettings withVersion(long newVersion) {
    return new WorkspaceSettings(newVersion, own, plan, scheduled, life, beganOnTheDefault);
  }

  WorkspaceSettings with(WorkspaceEdit edit, @Nullable Plan newPlan) {
    return new WorkspaceSettings(
        version, edit.after(own).onPlan(null), newPlan, scheduled, life, beganOnTheDefault);
  }

  /** The change that brings the plan then takes the next version. */
  WorkspaceSettings begunOnTheDefault() {
    return new WorkspaceSettings(
        Math.max(version, VERSION_OF_THE_DEFAULT - 1), own, plan, scheduled, life, true);
  }

  /**
   * The call that brought the default plan may be in no log, so a restore learns of it from the
   * answer to the next PUT, even if that changes nothing.
   */
  public long leastVersionOfAPut() {
    return beganOnTheDefault ? VERSION_OF_THE_DEFAULT : 1;
  }

  /** Once a limit is put. */
  WorkspaceSettings revived() {
    return life.stage() == Lifecycle.Stage.ACTIVE
        ? this
        : with(life.active()).withVersion(life.isForgotten() ? 0 : version + 1);
  }

  public WorkspaceSettings scheduling(@Nullable Scheduled change) {
    return new WorkspaceSettings(version, own, plan, change, life, beganOnTheDefault);
  }

  WorkspaceSettings with(Lifecycle newLife) {
    return new WorkspaceSettings(version, own, plan, scheduled, newLife, beganOnTheDefault);
  }

  /** The change that was due stays to be seen, with the reason why it could not be made. */
  public WorkspaceSettings withScheduledRefused(String reason) {
    WorkspaceView.Pending change = requireNonNull(scheduled).change;
    return scheduling(
            new Scheduled(
                new WorkspaceView.Pending(
                    change.fromMs(), change.edit(), change.planVersion(), reason),
                null))
        .withVersion(version + 1);
  }

  /** A limit with this workspace's anchor and zone, if it has periods that they can move. */
  LimitSpec localize(LimitSpec spec) {
    WorkspaceEdit.Anchor anchor = own.anchor();
    if (spec.isEndless() || (anchor == null && own.timeZone() == null)) {
      return spec;
    }
    String zone = anchor != null && spec.timeZone().equals("UTC") ? anchor.zone() : spec.timeZone();
    return spec.withCalendar(
        requireNonNullElse(own.timeZone(), zone),
        anchor == null ? spec.anchorMs() : (Long) anchor.epochMs());
  }

  boolean hasCalendarOf(WorkspaceSettings other) {
    return Objects.equals(own.anchor(), other.own.anchor())
        && Objects.equals(own.timeZone(), other.own.timeZone());
  }

  /** What to {@link #localize} anew. An offset that came with an anchor must go with it too. */
  LimitSpec ownSpecOf(Limit limit) {
    LimitSpec spec = limit.spec();
    PlanLimit ofPlan = plan == null ? null : plan.limit(limit.name());
    if (ofPlan != null && localize(ofPlan.spec()).isSameLimitAs(spec)) {
      return ofPlan.spec().with(spec.extras());
    }
    WorkspaceEdit.Anchor anchor = own.anchor();
    boolean isOfAnchor =
        (anchor != null && Objects.equals(spec.anchorMs(), anchor.epochMs()))
            ? spec.timeZone().equals(anchor.zone())
            : spec.followsItsAnchorsOffset();
    return isOfAnchor && !spec.isEndless() ? spec.withCalendar("UTC", spec.anchorMs()) : spec;
  }

  public WorkspaceView view() {
    return new WorkspaceView(
        version,
        plan == null ? null : plan.name(),
        plan == null ? 0 : plan.version(),
        own.anchor() == null ? null : own.anchor().epochMs(),
        own.timeZone(),
        itemises(),
        isSuspended(),
        life.isDeleted(),
        life.isPurging(),
        scheduled == null ? null : scheduled.change);
  }

  void write(ByteWriter out) {
    own.write(out.varint(beganOnTheDefault ? version | BEGAN_ON_THE_DEFAULT : version));
    life.write(out.optional(plan, Plan::write).optional(scheduled, Scheduled::write));
  }

  static WorkspaceSettings read(ByteReader in) {
    long version = in.varint();
    return new WorkspaceSettings(
        version & ~BEGAN_ON_THE_DEFAULT,
        WorkspaceEdit.read(in),
        in.optional(Plan::read),
        in.optional(Scheduled::read),
        Lifecycle.read(in),
        (version & BEGAN_ON_THE_DEFAULT) != 0);
  }
}
