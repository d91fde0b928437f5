package io.tallyhall.wire;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.DecideBytes;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Op;
import io.tallyhall.api.Party;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The calls about a key, and checks. Tags below 16 are for their {@link Op}. */
final class DecisionCodec implements FeatureCodec {
  private static final Op[] OPS = Op.values();
  private static final Status[] STATUSES = Status.values();
  private static final HoldState[] HOLD_STATES = HoldState.values();

  // The tags of requests.
  private static final int ASK_TIME = 31;
  private static final int EXTEND_FROM = 32;

  /** Comes before a call's tag, and says that options follow its fields. */
  static final int WITH_OPTIONS = 33;

  /** Comes before the whole of a report or extension, with its call number. */
  static final int NUMBERED = 96;

  // The tags of answers.
  private static final int ALLOWED = 0;
  private static final int DENIED = 1;
  private static final int COMMITTED = 2;
  private static final int CLOSED = 3;
  private static final int EXTENDED = 4;
  private static final int CONFLICT = 5;
  private static final int FOUND = 6;
  private static final int REPORTED = 22;
  private static final int TIME = 24;
  private static final int DENIED_TO_PARTY = 26;
  private static final int REFUNDED = 36;
  private static final int FOUND_WITH_MORE = 50;
  private static final int ONWARD = 51;

  /** Comes, with the wait, before the whole of a denial. */
  private static final int WITH_WAIT = 188;

  /** Comes, with the totals, before the whole of a look-up's answer. */
  private static final int WITH_REPORTED = 189;

  /** Comes, with the room, before the whole of an answer that has a refund. */
  private static final int WITH_RETURNED = 201;

  @Override
  public boolean write(Request request, ByteWriter out) {
    if (!(request instanceof Request.Decide r)) {
      return false;
    }
    if (r.number() != 0) {
      out.u8(NUMBERED).varint(r.number());
    }
    if (r.hasOptions()) {
      writeFields(r, out.u8(WITH_OPTIONS));
      DecideBytes.writeOptions(r, out);
    } else {
      writeFields(r, out);
    }
    return true;
  }

  private static void writeFields(Request.Decide r, ByteWriter out) {
    if (r.fromMs() != 0) {
      DecideBytes.write(r, out.u8(EXTEND_FROM));
      out.varint(r.fromMs());
    } else {
      DecideBytes.write(r, out.u8(r.asksTime() ? ASK_TIME : r.op().ordinal()));
    }
  }

  @Override
  public @Nullable Request readRequest(int tag, ByteReader in) {
    if (tag != NUMBERED) {
      return readCall(tag, in);
    }
    long number = in.varint();
    Request.Decide call = readCall(in.u8(), in);
    if (call == null || number == 0) {
      throw new MalformedException(
          "a call number must be above 0, and come before a decision call");
    }
    return call.numbered(number);
  }

  private static Request.@Nullable Decide readCall(int tag, ByteReader in) {
    if (tag != WITH_OPTIONS) {
      return readFields(tag, in);
    }
    Request.Decide call = readFields(in.u8(), in);
    if (call == null) {
      throw new MalformedException("only a decision call has options");
    }
    return DecideBytes.readOptions(call, in);
  }

  private static Request.@Nullable Decide readFields(int tag, ByteReader in) {
    if (tag < OPS.length) {
      return DecideBytes.read(OPS[tag], in);
    }
    return switch (tag) {
      case ASK_TIME -> DecideBytes.read(Op.EXTEND, in).askingTime();
      case EXTEND_FROM -> DecideBytes.read(Op.EXTEND, in).countingFrom(in.varint());
      default -> null;
    };
  }

  @Override
  public boolean write(Answer answer, int version, ByteWriter out) {
    if (answer instanceof Answer.Allowed a) {
      out.u8(ALLOWED).varint(a.decidedAtMs());
      out.optional(a.hold(), DecisionCodec::writeHold);
      out.bool(a.replayed());
    } else if (answer instanceof Answer.Denied a) {
      if (a.retryAfterMs() != null && version > Hello.OLDEST_VERSION) {
        out.u8(WITH_WAIT).varint(a.retryAfterMs());
      }
      boolean namesParty = a.subject() != null || a.member() != null;
      out.u8(namesParty ? DENIED_TO_PARTY : DENIED).varint(a.decidedAtMs()).string(a.limit());
      out.varint(a.resetsAtMs()).bool(a.replayed());
      if (namesParty) {
        out.optional(a.subject(), Fields::writeString);
        out.optional(a.member(), Fields::writeString);
      }
    } else if (answer instanceof Answer.Committed a) {
      a.amounts().write(out.u8(COMMITTED));
      a.shortfall().write(out);
      out.bool(a.replayed());
      out.optional(a.decidedAtMs(), Fields::writeNumber);
    } else if (answer instanceof Answer.Closed a) {
      out.u8(CLOSED).u8(a.status().ordinal()).bool(a.replayed());
    } else if (answer instanceof Answer.Reported a) {
      a.amounts().write(out.u8(REPORTED));
      writeHold(a.hold(), out);
      out.optional(a.grown(), (grown, to) -> to.bool(grown));
      out.optional(a.decidedAtMs(), Fields::writeNumber);
    } else if (answer instanceof Answer.Refunded a) {
      writeReturned(a, version, out);
      writeRefunded(a, out.u8(REFUNDED));
    } else if (answer instanceof Answer.Extended a) {
      out.u8(EXTENDED).varint(a.expiresAtMs());
    } else if (answer instanceof Answer.Conflict a) {
      out.u8(CONFLICT).string(a.message());
      out.optional(a.hold(), (state, to) -> to.u8(state.ordinal()));
    } else if (answer instanceof Answer.Found a) {
      writeReturned(a.refund(), version, out);
      if (!a.reported().isEmpty() && version > Hello.OLDEST_VERSION) {
        a.reported().write(out.u8(WITH_REPORTED));
      }
      boolean hasMore = !a.party().isNone() || a.refund() != null;
      a.amounts().write(out.u8(hasMore ? FOUND_WITH_MORE : FOUND).u8(a.decision().ordinal()));
      out.varint(a.decidedAtMs()).optional(a.hold(), DecisionCodec::writeHold);
      a.committed().write(out);
      a.shortfall().write(out);
      out.optional(a.limit(), Fields::writeString);
      if (hasMore) {
        a.party().write(out);
        out.optional(a.refund(), DecisionCodec::writeRefunded);
      }
    } else if (answer instanceof Answer.Onward a) {
      out.u8(ONWARD).varint(a.offset());
    } else if (answer instanceof Answer.Time a) {
      out.u8(TIME).varint(a.timeMs());
    } else {
      return false;
    }
    return true;
  }

  @Override
  public @Nullable Answer readAnswer(int tag, ByteReader in) {
    return switch (tag) {
      case ALLOWED -> new Answer.Allowed(in.varint(), readHold(in), in.bool());
      case DENIED, DENIED_TO_PARTY -> readDenied(tag, in);
      case WITH_WAIT -> {
        long waitMs = in.varint();
        yield readDenied(in.u8(), in).withWait(waitMs);
      }
      case COMMITTED ->
          new Answer.Committed(
              Amounts.read(in), Amounts.read(in), in.bool(), in.optional(ByteReader::varint));
      case CLOSED -> new Answer.Closed(in.oneOf(STATUSES), in.bool());
      case REPORTED ->
          new Answer.Reported(
              Amounts.read(in),
              new Answer.HoldView(in.oneOf(HOLD_STATES), in.varint()),
              in.optional(ByteReader::bool),
              in.optional(ByteReader::varint));
      case REFUNDED -> readRefunded(in);
      case WITH_RETURNED -> readWithReturned(in);
      case EXTENDED -> new Answer.Extended(in.varint());
      case CONFLICT -> new Answer.Conflict(in.string(), in.bool() ? in.oneOf(HOLD_STATES) : null);
      case FOUND, FOUND_WITH_MORE -> readFound(tag, in);
      case WITH_REPORTED -> {
        Amounts totals = Amounts.read(in);
        yield readFound(in.u8(), in).reporting(totals);
      }
      case ONWARD -> new Answer.Onward(in.varint());
      case TIME -> new Answer.Time(in.varint());
      default -> null;
    };
  }

  private static void writeRefunded(Answer.Refunded refund, ByteWriter out) {
    refund.amounts().write(out);
    out.varint(refund.decidedAtMs()).bool(refund.replayed());
  }

  private static Answer.Refunded readRefunded(ByteReader in) {
    return new Answer.Refunded(Amounts.read(in), in.varint(), in.bool());
  }

  private static void writeReturned(Answer.@Nullable Refunded refund, int version, ByteWriter out) {
    Map<String, Long> returned = refund == null ? null : refund.returned();
    if (returned != null && version > Hello.OLDEST_VERSION) {
      out.u8(WITH_RETURNED)
          .list(returned.entrySet(), (it, to) -> to.string(it.getKey()).varint(it.getValue()));
    }
  }

  private Answer readWithReturned(ByteReader in) {
    Map<String, Long> returned = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      returned.put(in.string(), in.varint());
    }
    int tag = in.u8();
    Answer answer = tag == WITH_RETURNED ? null : readAnswer(tag, in);
    if (answer instanceof Answer.Refunded refund) {
      return refund.returning(returned);
    } else if (answer instanceof Answer.Found found && found.refund() != null) {
      return found.with(found.refund().returning(returned));
    }
    throw new MalformedException("only a refund returns room");
  }

  private static Answer.Denied readDenied(int tag, ByteReader in) {
    if (tag == DENIED) {
      return new Answer.Denied(in.varint(), in.string(), in.varint(), in.bool());
    } else if (tag != DENIED_TO_PARTY) {
      throw new MalformedException("only a denial has a wait");
    }
    return readDenied(DENIED, in)
        .naming(in.optional(ByteReader::string), in.optional(ByteReader::string));
  }

  private static Answer.Found readFound(int tag, ByteReader in) {
    if (tag == FOUND_WITH_MORE) {
      Answer.Found found = readFound(FOUND, in).by(Party.read(in));
      return in.bool() ? found.with(readRefunded(in)) : found;
    } else if (tag != FOUND) {
      throw new MalformedException("only a key that was found has reported totals");
    }
    return new Answer.Found(
        in.oneOf(STATUSES),
        Amounts.read(in),
        in.varint(),
        readHold(in),
        Amounts.read(in),
        Amounts.read(in),
        in.optional(ByteReader::string));
  }

  static @Nullable Op opOf(int tag) {
    if (tag == ASK_TIME || tag == EXTEND_FROM) {
      return Op.EXTEND;
    }
    return tag < OPS.length ? OPS[tag] : null;
  }

  private static void writeHold(Answer.HoldView hold, ByteWriter out) {
    out.u8(hold.state().ordinal()).varint(hold.expiresAtMs());
  }

  private static Answer.@Nullable HoldView readHold(ByteReader in) {
    return in.bool() ? new Answer.HoldView(in.oneOf(HOLD_STATES), in.varint()) : null;
  }
}
