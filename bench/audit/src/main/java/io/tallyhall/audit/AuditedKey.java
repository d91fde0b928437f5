package io.tallyhall.audit;

import static io.tallyhall.audit.history.AuditSettings.NEVER;
import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.audit.history.Exchange;
import io.tallyhall.audit.keys.KeyOutcome;
import io.tallyhall.audit.keys.KeyRules;
import io.tallyhall.audit.limits.AuditedWorkspace;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The attempts of one key, judged again at each answer. Once its outcome is known it leaves facts
 * with its recorder, and this object lives only while someone may still resend the key.
 */
public final class AuditedKey {
  /** How many keys its recorder had before it. */
  final long number;

  /** Among the {@link OpenKeys}. */
  int place;

  private final HistoryRecorder recorder;
  private final AuditedWorkspace workspace;

  /**
   * Each request is here at most once unanswered and once turned away, however often it is resent.
   */
  private final List<Exchange> attempts = new ArrayList<>(2);

  private boolean finished;
  private boolean reported;
  private boolean lookedUp;
  private boolean abandoned;
  private boolean streaming;

  AuditedKey(HistoryRecorder recorder, AuditedWorkspace workspace, long number) {
    this.number = number;
    this.recorder = recorder;
    this.workspace = workspace;
  }

  /** Notes one attempt, before it leaves. */
  public void sent(Request.Decide request, long now) {
    abandoned = false;
    Exchange unanswered = unanswered(request);
    if (unanswered == null) {
      attempts.add(new Exchange(request, now));
    } else {
      unanswered.addCopy();
    }
  }

  /** Judges an attempt's answer, however late. An attempt is answered at most once. */
  public void answered(Request.Decide request, Answer answer, long sentAt, long now) {
    if (answer.status() == Status.UNKNOWN) {
      return;
    }
    Exchange unanswered = requireNonNull(unanswered(request));
    Exchange attempt = unanswered.finishCopy(answer, sentAt, now);
    if (unanswered.answer() == null) {
      attempts.add(attempt);
    }
    if (attempt.wasTurnedAway()) {
      forgetOtherRefusal(attempt);
    } else if (answer.status() == Status.NO_LIMIT) {
      recorder.effects.noLimit(workspace, request.amounts(), answer, sentAt, now);
    }
    if (!streaming) {
      judge();
    }
  }

  /** Reports are to come, whatever becomes of the hold. The key is judged once they have ended. */
  public void beginStream() {
    streaming = true;
  }

  public void endStream() {
    streaming = false;
    judge();
  }

  private void judge() {
    KeyOutcome outcome = outcome();
    reported = reported || recorder.report(KeyRules.check(outcome));
    if (!finished && outcome.isKnown()) {
      finish(outcome);
    }
    packIfOnlyRefused();
  }

  /** Nobody will send this key again, until it is among {@link HistoryRecorder#openKeys}. */
  public void abandon() {
    abandoned = true;
    packIfOnlyRefused();
  }

  /** Takes up a key that was packed. */
  void unpack(Exchange refused) {
    attempts.add(refused);
  }

  private void packIfOnlyRefused() {
    if (abandoned && attempts.size() == 1 && attempts.getFirst().wasTurnedAway()) {
      recorder.open.remove(this);
      recorder.refused.add(workspace, attempts.removeFirst());
    }
  }

  /** The call that would teach the most about this key, or null when all is known. */
  public Request.@Nullable Decide question() {
    KeyOutcome outcome = outcome();
    Request.Decide admission = outcome.admission;
    if (finished || admission == null) {
      return null;
    }
    // A record has no finish-only resend, but a release closes its key too.
    if (outcome.decision == null && !outcome.isRecord()) {
      return admission.asFinishOnly();
    }
    if (outcome.reports != null && outcome.ending != null) {
      // Only a report's answer says when late work was billed, and this one leaves none in doubt.
      Amounts highest = outcome.reports.mostAsked(_ -> true);
      return Request.Decide.finalReport(admission.workspace(), admission.key(), highest);
    }
    // A look-up changes nothing, so it goes first. A release then ends a hold that is still open.
    lookedUp = !lookedUp;
    return lookedUp
        ? Request.Decide.lookup(admission.workspace(), admission.key())
        : Request.Decide.release(admission.workspace(), admission.key());
  }

  /** When this key's hold, if it is still open, will certainly have expired. */
  public long expiresBy() {
    KeyOutcome outcome = outcome();
    return outcome.isHold() ? outcome.latestExpiry(NEVER) : -NEVER;
  }

  /** Leaves the facts that are known, and bounds for the rest. */
  void giveUp() {
    KeyOutcome outcome = outcome();
    finish(outcome);
    if (outcome.admission != null) {
      recorder.findings.keysInDoubt++;
      recorder.effects.inDoubt(workspace, outcome);
    }
  }

  private void finish(KeyOutcome outcome) {
    finished = true;
    recorder.open.remove(this);
    Request.Decide admission = outcome.admission;
    if (outcome.decision == Status.ALLOWED && admission != null && admission.op() == Op.CHARGE) {
      recorder.charges.add(workspace, outcome);
    } else {
      recorder.effects.decided(workspace, outcome);
    }
    if (admission != null && !admission.labels().isEmpty()) {
      recorder.findings.itemised.add(
          workspace.name(), admission.key(), admission.labels(), outcome.billed());
    }
  }

  private KeyOutcome outcome() {
    return new KeyOutcome(attempts, recorder.settings);
  }

  private @Nullable Exchange unanswered(Request.Decide request) {
    for (int i = 0; i < attempts.size(); i++) {
      if (attempts.get(i).answer() == null && Objects.equals(attempts.get(i).request(), request)) {
        return attempts.get(i);
      }
    }
    return null;
  }

  /** The latest refusal takes the place of the earliest, so that requests keep their order. */
  private void forgetOtherRefusal(Exchange latest) {
    for (int i = 0; i < attempts.size(); i++) {
      Exchange other = attempts.get(i);
      if (!other.equals(latest)
          && other.wasTurnedAway()
          && other.request().equals(latest.request())) {
        int at = attempts.indexOf(latest);
        attempts.set(Math.min(i, at), latest);
        attempts.remove(Math.max(i, at));
        return;
      }
    }
  }
}
