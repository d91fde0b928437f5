package io.tallyhall.wire;

import io.tallyhall.api.Answer;
import io.tallyhall.api.FlowControl;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Reads frames. A frame is a big-endian 4-byte length and then a body of that many bytes; these
 * methods take the body. A {@link MalformedException} from them means the connection must be
 * closed.
 */
public final class Frames {
  public static final int LENGTH_BYTES = 4;
  public static final int MAX_REQUEST_FRAME_BYTES = 256 << 10;

  /** Enough for a full page of holds that each name the most meters. */
  public static final int MAX_ANSWER_FRAME_BYTES = 8 << 20;

  /** A longer timeout is cut to this. */
  public static final long MAX_TIMEOUT_MS = 60_000;

  private static final VarHandle LENGTH =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  /** Takes the requests of a frame, in order. */
  public interface RequestHandler {
    /** A look at each request before it is decoded. True if it has been answered already. */
    default boolean answersUnread(long id, long timeoutMs, ByteReader request) {
      return false;
    }

    void request(long id, long timeoutMs, Request request);

    /** This one request broke a rule, and should get the given answer. */
    void invalid(long id, Answer answer);
  }

  /** Takes the answers of a frame, in order. */
  public interface AnswerHandler {
    void answer(long id, Answer answer);

    default void flowControl(FlowControl flow) {}
  }

  private Frames() {}

  public static void readRequests(byte[] body, int offset, int length, RequestHandler handler) {
    int end = offset + length;
    ByteReader in = new ByteReader(body);
    for (int at = offset; at < end; ) {
      ByteReader header = in.moveTo(at, end - at);
      long id = header.varint();
      long asked = header.varint();
      long timeoutMs = asked < 0 ? MAX_TIMEOUT_MS : Math.min(asked, MAX_TIMEOUT_MS);
      int size = header.count();
      if (size > header.remaining()) {
        throw new MalformedException("a request runs past the end of its frame");
      }
      int start = end - header.remaining();
      at = start + size;
      Request request;
      try {
        if (handler.answersUnread(id, timeoutMs, in.moveTo(start, size))) {
          continue;
        }
        request = RequestCodec.readWhole(in.moveTo(start, size));
      } catch (InvalidRequestException | MalformedException e) {
        handler.invalid(id, new Answer.Refused(Status.INVALID, String.valueOf(e.getMessage())));
        continue;
      }
      handler.request(id, timeoutMs, request);
    }
  }

  public static void readAnswers(byte[] body, int offset, int length, AnswerHandler handler) {
    ByteReader in = new ByteReader(body, offset, length);
    Answer.Retry lastRetry = null;
    while (in.remaining() > 0) {
      long id = in.varint();
      int tag = in.u8();
      if (tag == AnswerCodec.FLOW_CONTROL) {
        handler.flowControl(
            new FlowControl(in.upTo(Integer.MAX_VALUE), in.upTo(FlowControl.MAX_PACE_MICROS)));
      } else if (tag == AnswerCodec.SAME_RETRY && lastRetry != null) {
        handler.answer(
            id,
            new Answer.Retry(
                lastRetry.status(), lastRetry.message(), in.varint(), lastRetry.route()));
      } else {
        Answer answer = readAnswer(tag, in);
        lastRetry = answer instanceof Answer.Retry retry ? retry : lastRetry;
        handler.answer(id, answer);
      }
    }
  }

  private static Answer readAnswer(int tag, ByteReader in) {
    try {
      return AnswerCodec.read(tag, in);
    } catch (InvalidRequestException e) {
      throw new MalformedException("an answer breaks a rule: " + e.getMessage());
    }
  }

  /** Leaves room for a length, and returns where. */
  static int begin(ByteWriter out) {
    out.u8(0).u8(0).u8(0).u8(0);
    return out.size() - LENGTH_BYTES;
  }

  static void end(ByteWriter out, int start) {
    LENGTH.set(out.array(), start, out.size() - start - LENGTH_BYTES);
  }

  /** The length that begins there, read as unsigned. */
  public static long lengthAt(byte[] bytes, int offset) {
    return Integer.toUnsignedLong((int) LENGTH.get(bytes, offset));
  }
}
