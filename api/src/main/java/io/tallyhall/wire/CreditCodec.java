package io.tallyhall.wire;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Request;
import io.tallyhall.api.RoomAhead;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Grants that outlast their period, the room that they will give, and taking any grant back. */
final class CreditCodec implements FeatureCodec {
  // The tags of requests.
  private static final int GRANT_CREDIT = 43;
  private static final int LIST_GRANTS = 44;
  private static final int TAKE_BACK = 45;
  private static final int READ_OUTLOOK = 72;

  // The tags of answers.
  private static final int BALANCES = 32;
  private static final int TAKEN_BACK = 33;
  private static final int OUTLOOK = 72;
  private static final int EXPIRED_CREDIT = 211;

  @Override
  public boolean write(Request request, ByteWriter out) {
    if (request instanceof Request.Grant r && r.expiresAtMs() != null) {
      out.u8(GRANT_CREDIT)
          .string(r.workspace())
          .string(r.name())
          .string(r.key())
          .varint(r.amount())
          .varint(r.expiresAtMs());
    } else if (request instanceof Request.ListGrants r) {
      out.u8(LIST_GRANTS).string(r.workspace()).string(r.name());
    } else if (request instanceof Request.ReadUsage r && r.looksAhead()) {
      out.u8(READ_OUTLOOK).string(r.workspace());
    } else if (request instanceof Request.TakeBack r) {
      out.u8(TAKE_BACK).string(r.workspace()).string(r.name()).string(r.key());
    } else {
      return false;
    }
    return true;
  }

  @Override
  public @Nullable Request readRequest(int tag, ByteReader in) {
    return switch (tag) {
      case GRANT_CREDIT ->
          new Request.Grant(
              Fields.readText(in), in.string(), Fields.readText(in), in.varint(), in.varint());
      case LIST_GRANTS -> new Request.ListGrants(Fields.readText(in), in.string());
      case READ_OUTLOOK -> Request.ReadUsage.lookingAhead(Fields.readText(in));
      case TAKE_BACK -> new Request.TakeBack(Fields.readText(in), in.string(), Fields.readText(in));
      default -> null;
    };
  }

  @Override
  public boolean write(Answer answer, int version, ByteWriter out) {
    if (answer instanceof Answer.Balances a) {
      if (!a.expired().isEmpty() && version > Hello.OLDEST_VERSION) {
        out.u8(EXPIRED_CREDIT).list(a.expired(), CreditCodec::writeBalance);
      }
      out.u8(BALANCES).list(a.grants(), CreditCodec::writeBalance);
    } else if (answer instanceof Answer.Outlook a) {
      out.u8(OUTLOOK)
          .list(a.limits(), (row, to) -> row.write(LimitUsage.Form.WHOLE, to))
          .list(
              a.ahead(),
              (it, to) ->
                  to.string(it.name()).string(it.meter()).varint(it.fromMs()).varint(it.room()))
          .list(a.narrowed(), (name, to) -> to.string(name))
          .varint(a.openFromMs())
          .varint(a.openUntilMs());
    } else if (answer instanceof Answer.TakenBack a) {
      out.u8(TAKEN_BACK).varint(a.amount()).bool(a.replayed());
    } else {
      return false;
    }
    return true;
  }

  @Override
  public @Nullable Answer readAnswer(int tag, ByteReader in) {
    return switch (tag) {
      case BALANCES -> new Answer.Balances(in.list(CreditCodec::readBalance));
      case EXPIRED_CREDIT -> readWithExpired(in);
      case OUTLOOK ->
          new Answer.Outlook(
              in.list(from -> LimitUsage.read(LimitUsage.Form.WHOLE, from)),
              in.list(
                  from ->
                      new RoomAhead(from.string(), from.string(), from.varint(), from.varint())),
              in.list(ByteReader::string),
              in.varint(),
              in.varint());
      case TAKEN_BACK -> new Answer.TakenBack(in.varint(), in.bool());
      default -> null;
    };
  }

  private static @Nullable Answer readWithExpired(ByteReader in) {
    List<Answer.Balance> expired = in.list(CreditCodec::readBalance);
    return in.u8() == BALANCES
        ? new Answer.Balances(in.list(CreditCodec::readBalance), expired)
        : null;
  }

  private static void writeBalance(Answer.Balance it, ByteWriter out) {
    out.string(it.key()).varint(it.amount()).varint(it.expiresAtMs()).varint(it.left());
  }

  private static Answer.Balance readBalance(ByteReader in) {
    return new Answer.Balance(in.string(), in.varint(), in.varint(), in.varint());
  }
}
