package io.tallyhall.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Sha256;
import io.tallyhall.api.Status;
import io.tallyhall.api.SubjectKey;
import io.tallyhall.server.gateway.GateCall.Kind;
import io.tallyhall.server.security.Access;
import java.util.IdentityHashMap;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides one I/O thread's gateway calls. Nobody else can resend a key that it has made, so it
 * gives back each charge under such a key that the proxy was not told of.
 */
public final class Gate {
  private static final Answer CALLER_GONE =
      new Answer.Refused(Status.INVALID, "a gateway must keep both sides of its connection open");
  private static final Answer STOPPING =
      new Answer.Retry(
          Status.BUSY, Answer.Retry.nothingCharged("busy: this node is stopping"), 100, null);
  public static final Answer GIVEN_UP =
      unknown("the call is not known to be done, and this node has no room to keep it");

  private record Undecided(FollowUp followUp, Runnable dropCopy) {}

  private final ClusterLink cluster;
  private final Backlog backlog;
  private final FollowUps followUps;
  private final String idPrefix = UUID.randomUUID() + "-";

  /** Those that would need a follow-up if no answer came. */
  private final IdentityHashMap<Request.Decide, Undecided> undecided = new IdentityHashMap<>();

  private long ids;
  private boolean stopped;

  public Gate(ClusterLink cluster, Backlog backlog, Function<String, Access> accessOfHash) {
    this.cluster = cluster;
    this.backlog = backlog;
    followUps = new FollowUps(cluster, backlog, accessOfHash);
  }

  /** Throws {@link io.tallyhall.api.InvalidRequestException} for bad input. */
  public Request.Decide requestFor(GateCall call) {
    Op op = call.kind() == Kind.RECORD ? Op.RECORD : Op.CHARGE;
    String id = call.requestId();
    if (id == null) {
      id = idPrefix + ids++;
    } else if (op == Op.RECORD) {
      id = idOfRecord(id, call);
    }
    String key = SubjectKey.of(call.party(), id);
    return new Request.Decide(op, call.workspace(), key, call.amounts(), 0, false, 0)
        .by(call.party());
  }

  /** One request may have a charge, and a record for each of several meters. */
  private static String idOfRecord(String requestId, GateCall call) {
    var text = new StringBuilder(requestId).append(":record");
    for (int i = 0; i < call.amounts().size(); i++) {
      text.append(':').append(call.amounts().meter(i));
    }
    String id = text.toString();
    return id.contains("/") || id.getBytes(UTF_8).length > Rules.MAX_TEXT_BYTES
        ? Sha256.hex(id)
        : id;
  }

  /** Finished work is billed even if the proxy has stopped waiting. */
  public void decide(
      GateCall call, Request.Decide request, BooleanSupplier callerWaits, Consumer<Answer> done) {
    boolean isRecord = call.kind() == Kind.RECORD;
    if (stopped) {
      done.accept(STOPPING);
    } else if (isRecord || callerWaits.getAsBoolean()) {
      if (isRecord || call.requestId() == null) {
        FollowUp followUp = followUps.take(request, null);
        // A charge's copy could have the next run refund a request that was served.
        Runnable dropCopy = isRecord ? backlog.keepCopy(followUp) : () -> {};
        undecided.put(request, new Undecided(followUp, dropCopy));
      }
      cluster.send(request, isRecord ? followUps.resendsFromNow() : callerWaits, done);
    } else {
      done.accept(CALLER_GONE);
    }
  }

  /** Returns what to tell the proxy of that answer. Call it once, just before telling it. */
  public Answer conclude(Request.Decide request, Answer answer, boolean callerWaits) {
    Undecided call = undecided.remove(request);
    if (call == null) {
      // A proxy with its own id may have asked another node meanwhile, and served the request.
      return answer;
    } else if (stopped) {
      return unknown("this node is stopping, and will finish the call when it is back");
    }
    Answer told =
        request.op() == Op.RECORD
            ? afterRecord(call.followUp, answer)
            : afterCharge(call.followUp, answer, callerWaits);
    call.dropCopy.run();
    return told;
  }

  private Answer afterRecord(FollowUp record, Answer answer) {
    return answer instanceof Answer.Retry
        ? followUp(record.inDoubtIf(answer.status() == Status.UNKNOWN))
        : answer;
  }

  private Answer afterCharge(FollowUp charge, Answer answer, boolean callerWaits) {
    boolean isKept;
    if (answer.status() == Status.UNKNOWN) {
      isKept = followUps.add(charge);
    } else if (answer.status() == Status.ALLOWED && !callerWaits) {
      isKept = followUps.add(charge.asRefund());
    } else {
      return answer;
    }
    return isKept
        ? unknown("no decision came in time; this node will refund whatever it charged")
        : GIVEN_UP;
  }

  /**
   * Sees to it that a record is billed, or that a charge is not. Returns what to tell the proxy.
   *
   * @param unconfirmedToken the hash of a token that must first turn out to allow the call
   */
  public Answer followUp(Request.Decide request, @Nullable String unconfirmedToken) {
    return followUp(followUps.take(request, unconfirmedToken));
  }

  private Answer followUp(FollowUp call) {
    return followUps.add(call)
        ? unknown("the call is not known to be done yet; this node will go on trying")
        : GIVEN_UP;
  }

  /** Takes one that {@link Backlog#resume} has handed out. */
  public void resume(FollowUp stored, Runnable ended) {
    followUps.resume(stored, ended);
  }

  /** Gives every unfinished call to the backlog. None of their charges is called allowed later. */
  public void stop() {
    stopped = true;
    followUps.stop(undecided.values().stream().map(call -> call.followUp.inDoubtIf(true)).toList());
  }

  private static Answer unknown(String message) {
    return new Answer.Retry(Status.UNKNOWN, message, FollowUps.PAUSE_MS, null);
  }
}
