package io.tallyhall.ledger.command;

import io.tallyhall.api.PlanChange;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteWriter;

/** Changes the cluster's {@code Plans}. */
public sealed interface PlanCommand extends Command.OfPlans {
  @Override
  default String workspace() {
    return PlanChange.NEIGHBOUR;
  }

  @Override
  default Position home() {
    return PlanChange.POSITION;
  }

  /** A caller's change. */
  record Asked(PlanChange request) implements PlanCommand {
    @Override
    public void write(ByteWriter out) {
      Tag tag = request.omitsFields() ? Tag.PUT_PLAN_OMITTING : Tag.CHANGE_PLAN;
      request.write(CommandCodec.start(tag, home(), out));
    }
  }

  /** Brings the copy of the default up to date, in the range that has the plans. */
  record RenewCopy() implements PlanCommand {
    @Override
    public void write(ByteWriter out) {
      CommandCodec.start(Tag.RENEW_DEFAULT_COPY, home(), out);
    }
  }

  /** For the range that owns {@code home}, whichever that is. */
  record KeepCopy(Position home, DefaultCopy copy) implements PlanCommand {
    @Override
    public void write(ByteWriter out) {
      copy.write(CommandCodec.start(Tag.KEEP_DEFAULT_COPY, home, out));
    }
  }

  /** Every range has been through that run of an apply. */
  record Applied(String plan, long run, long skipped) implements PlanCommand {
    @Override
    public void write(ByteWriter out) {
      CommandCodec.start(Tag.PLAN_APPLIED, home(), out).string(plan).varint(run).varint(skipped);
    }
  }
}
