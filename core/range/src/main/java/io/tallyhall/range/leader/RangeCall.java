package io.tallyhall.range.leader;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.storage.KeyRecords;
import java.util.function.Consumer;

/**
 * One attempt at a request. It is answered exactly once. The thread that decodes the request makes
 * it, and the decision thread only reads it.
 */
public abstract class RangeCall {
  private final Request request;
  private final Position position;
  private final long deadlineNanos;
  private long filesRuledOut = KeyRecords.NOTHING_RULED_OUT;

  protected RangeCall(Request request, Position position, long deadlineNanos) {
    this.request = request;
    this.position = position;
    this.deadlineNanos = deadlineNanos;
  }

  public static RangeCall of(
      Request request, Position position, long deadlineNanos, Consumer<Answer> caller) {
    return new RangeCall(request, position, deadlineNanos) {
      @Override
      public void reply(Answer answer) {
        caller.accept(answer);
      }
    };
  }

  public abstract void reply(Answer answer);

  public final Request request() {
    return request;
  }

  public final Position position() {
    return position;
  }

  public final long deadlineNanos() {
    return deadlineNanos;
  }

  /** For {@link KeyRecords#find}. */
  public final long filesRuledOut() {
    return filesRuledOut;
  }

  /**
   * Probes the record files' filters for those calls that probably bring a new key. Any thread may,
   * before it hands the calls over to that store's node.
   */
  public static void probeFiles(RangeCall[] calls, int count, KeyRecords records) {
    Position[] positions = new Position[count];
    int keys = 0;
    for (int i = 0; i < count; i++) {
      if (calls[i].takesBudget()) {
        positions[keys++] = calls[i].position;
      }
    }
    long[] results = new long[keys];
    records.probeFiles(positions, keys, results);
    for (int i = 0, key = 0; key < keys; i++) {
      if (calls[i].takesBudget()) {
        calls[i].filesRuledOut = results[key++];
      }
    }
  }

  /** Whether it is a charge, a reserve or a record. */
  public final boolean takesBudget() {
    return request instanceof Request.Decide decide
        && (decide.op().admits() || decide.op() == Op.RECORD);
  }
}
