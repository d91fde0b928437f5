package io.tallyhall.wire;

import io.tallyhall.api.Answer;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanList;
import io.tallyhall.api.PlanView;
import io.tallyhall.api.ReadPlans;
import io.tallyhall.api.ReadWorkspace;
import io.tallyhall.api.Request;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceView;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Plans, and a workspace's own settings. */
final class PlanCodec implements FeatureCodec {
  // The tags of requests.
  private static final int CHANGE_WORKSPACE = 39;
  private static final int READ_WORKSPACE = 40;
  private static final int CHANGE_PLAN = 41;
  private static final int READ_PLANS = 42;
  private static final int PUT_PLAN_OMITTING = 71;

  // The tags of answers.
  private static final int WORKSPACE = 31;
  private static final int PLAN = 37;
  private static final int PLANS = 38;

  @Override
  public boolean write(Request request, ByteWriter out) {
    if (request instanceof WorkspaceChange r) {
      r.write(out.u8(CHANGE_WORKSPACE));
    } else if (request instanceof PlanChange r) {
      r.write(out.u8(r.omitsFields() ? PUT_PLAN_OMITTING : CHANGE_PLAN));
    } else if (request instanceof ReadPlans r) {
      out.u8(READ_PLANS).optional(r.plan(), Fields::writeString);
    } else if (request instanceof ReadWorkspace r) {
      out.u8(READ_WORKSPACE).string(r.workspace()).bool(r.includeDeleted());
    } else {
      return false;
    }
    return true;
  }

  @Override
  public @Nullable Request readRequest(int tag, ByteReader in) {
    return switch (tag) {
      case CHANGE_WORKSPACE -> WorkspaceChange.read(in);
      case CHANGE_PLAN -> PlanChange.read(in);
      case PUT_PLAN_OMITTING -> PlanChange.readOmitting(in);
      case READ_PLANS -> new ReadPlans(in.optional(ByteReader::string));
      case READ_WORKSPACE -> new ReadWorkspace(Fields.readText(in), in.bool());
      default -> null;
    };
  }

  @Override
  public boolean write(Answer answer, int version, ByteWriter out) {
    if (answer instanceof PlanView a) {
      readable(a, version).write(out.u8(PLAN));
    } else if (answer instanceof PlanList a) {
      out.u8(PLANS).list(a.plans(), (plan, to) -> readable(plan, version).write(to));
    } else if (answer instanceof WorkspaceView a) {
      a.write(out.u8(WORKSPACE));
    } else {
      return false;
    }
    return true;
  }

  private static PlanView readable(PlanView view, int version) {
    return view.with(
        view.plan().limits().stream()
            .map(it -> it.with(LimitCodec.readable(it.spec(), version)))
            .toList());
  }

  @Override
  public @Nullable Answer readAnswer(int tag, ByteReader in) {
    return switch (tag) {
      case PLAN -> PlanView.read(in);
      case PLANS -> new PlanList(in.list(PlanView::read));
      case WORKSPACE -> WorkspaceView.read(in);
      default -> null;
    };
  }
}
