package io.tallyhall.range.plans;

import io.tallyhall.api.Plan;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.ledger.command.DefaultCopy;
import org.jspecify.annotations.Nullable;

/** What ranges tell each other about plans. Whoever waits for an answer repeats its message. */
sealed interface PlanMessage {
  /** The first byte, where a message of escrow has its format. */
  int MARK = 'P';

  /** In place of a plan's name. */
  String THE_DEFAULT = "";

  /** To the range that has the plans. */
  record Question(Position replyTo, long id, String plan) implements PlanMessage {}

  /**
   * The plan as it was at some instant after the question was first sent; null if there was none.
   */
  record Reply(long id, String name, @Nullable Plan plan) implements PlanMessage {}

  /** Asks a range to give the plan to some of its workspaces, from the addressed position on. */
  record Apply(long id, Plan plan) implements PlanMessage {}

  /**
   * Every workspace before {@code next} has the plan, but for the skipped ones. Null is the end.
   */
  record Progress(long id, @Nullable Position next, long skipped) implements PlanMessage {}

  /** Asks the home of a workspace that was split before it had limits to give it the default. */
  record Enrol(String workspace) implements PlanMessage {}

  /** Asks the range at the addressed position to log its copy of the default. */
  record Keep(DefaultCopy copy) implements PlanMessage {}

  /** The homes of the hashes from {@code first} to {@code last} have that copy, or a later one. */
  record Kept(long number, long first, long last) implements PlanMessage {}

  default byte[] encode() {
    ByteWriter out = new ByteWriter().u8(MARK);
    switch (this) {
      case Question it -> {
        it.replyTo.write(out.u8(0));
        out.varint(it.id).string(it.plan);
      }
      case Reply it -> out.u8(1).varint(it.id).string(it.name).optional(it.plan, Plan::write);
      case Apply it -> it.plan.write(out.u8(2).varint(it.id));
      case Progress it ->
          out.u8(3).varint(it.id).optional(it.next, Position::write).varint(it.skipped);
      case Enrol it -> out.u8(4).string(it.workspace);
      case Keep it -> it.copy.write(out.u8(5));
      case Kept it -> out.u8(6).varint(it.number).fixed64(it.first).fixed64(it.last);
    }
    return out.toArray();
  }

  static PlanMessage decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    in.skip(1);
    return switch (in.u8()) {
      case 0 -> new Question(Position.read(in), in.varint(), in.string());
      case 1 -> new Reply(in.varint(), in.string(), in.optional(Plan::read));
      case 2 -> new Apply(in.varint(), Plan.read(in));
      case 3 -> new Progress(in.varint(), in.optional(Position::read), in.varint());
      case 4 -> new Enrol(in.string());
      case 5 -> new Keep(DefaultCopy.read(in));
      case 6 -> new Kept(in.varint(), in.fixed64(), in.fixed64());
      default ->
          throw new MalformedException("this message about plans is unknown to this release");
    };
  }
}
