package io.tallyhall.server.gateway;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.SubjectKey;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Decides one I/O thread's gateway calls. Nobody else can resend a key that it has made, so it
 * gives back each charge under such a key that the proxy was not told of.
 */
public final class Gate {
  private static final Answer CALLER_GONE =
      new Answer.Refused(Status.INVALID, "a gateway must keep both sides of its connection open");

  private final ClusterLink cluster;
  private final FollowUps followUps;
  private final String idPrefix = UUID.randomUUID() + "-";
  private long ids;

  public Gate(ClusterLink cluster, FollowUps.Counts counts) {
    this.cluster = cluster;
    followUps = new FollowUps(cluster, counts);
  }

  /** Throws {@link io.tallyhall.api.InvalidRequestException} for bad input. */
  public Request.Decide requestFor(GateCall call) {
    String id = call.requestId() == null ? idPrefix + ids++ : call.requestId();
    String key = SubjectKey.of(call.party(), id);
    return new Request.Decide(call.op(), call.workspace(), key, call.amounts(), 0, false, 0)
        .by(call.party());
  }

  /** Finished work is billed even if the proxy has stopped waiting. */
  public void decide(Request.Decide request, BooleanSupplier callerWaits, Consumer<Answer> done) {
    if (request.op() == Op.RECORD) {
      cluster.send(request, done);
    } else if (callerWaits.getAsBoolean()) {
      cluster.send(request, callerWaits, done);
    } else {
      done.accept(CALLER_GONE);
    }
  }

  /** Returns what to tell the proxy of that answer. Call it once, just before telling it. */
  public Answer conclude(
      GateCall call, Request.Decide request, Answer answer, boolean callerWaits) {
    if (call.op() == Op.RECORD) {
      return afterRecord(request, answer);
    }
    // A proxy with its own id may have asked another node meanwhile, and served the request.
    return call.requestId() == null ? afterCharge(request, answer, callerWaits) : answer;
  }

  private Answer afterCharge(Request.Decide charge, Answer answer, boolean callerWaits) {
    if (answer.status() == Status.UNKNOWN) {
      followUps.add(charge.asFinishOnly());
    } else if (answer.status() == Status.ALLOWED && !callerWaits) {
      followUps.add(FollowUps.refundOf(charge));
    } else {
      return answer;
    }
    return unknown("no decision came in time; this node will refund whatever it charged");
  }

  private Answer afterRecord(Request.Decide record, Answer answer) {
    if (!(answer instanceof Answer.Retry)) {
      return answer;
    }
    followUps.add(record);
    return unknown("the work is not known to be billed yet; this node will go on trying");
  }

  private static Answer unknown(String message) {
    return new Answer.Retry(Status.UNKNOWN, message, FollowUps.PAUSE_MS, null);
  }
}
