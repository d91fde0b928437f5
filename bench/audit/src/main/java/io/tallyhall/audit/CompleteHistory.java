package io.tallyhall.audit;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Party;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.Request;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.Status;
import io.tallyhall.audit.history.AuditSettings;
import io.tallyhall.audit.history.Exchange;
import io.tallyhall.audit.history.Findings;
import io.tallyhall.audit.history.Promise;
import io.tallyhall.audit.keys.HoldRules;
import io.tallyhall.audit.keys.KeyOutcome;
import io.tallyhall.audit.keys.KeyRules;
import io.tallyhall.audit.limits.AuditedWorkspace;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Audits a run whose every attempt has ended, if only as {@code unknown}, and whose every key and
 * change was followed to its outcome. Nothing is then in doubt: what no answer shows did not
 * happen.
 */
public final class CompleteHistory {
  private final Audit audit;
  private final HistoryRecorder recorder;

  public CompleteHistory(AuditSettings settings, AuditedWorkspace.PeriodSource periods) {
    audit = new Audit(settings, periods);
    recorder = audit.newRecorder();
  }

  /** Takes all attempts on a workspace, in the order in which they began. Returns its keys. */
  public Map<String, KeyOutcome> add(String name, List<Exchange> attempts) {
    AuditedWorkspace workspace = audit.workspace(name, "", false);
    workspace.follow(
        attempts.stream()
            .map(it -> partyOf(it.request()))
            .filter(party -> !party.isNone())
            .toList());
    group(attempts, CompleteHistory::changeId)
        .values()
        .forEach(ofChange -> change(workspace, ofChange));
    // Grants go last: a slow one may land on a limit that was put after it began.
    group(attempts, CompleteHistory::grantId)
        .values()
        .forEach(ofGrant -> grant(workspace, ofGrant));
    Map<String, KeyOutcome> keys = new LinkedHashMap<>();
    group(attempts, CompleteHistory::key)
        .forEach((key, ofKey) -> keys.put(key, key(workspace, ofKey)));
    for (Exchange attempt : attempts) {
      Answer answer = attempt.answer();
      if (answer == null) {
        continue;
      }
      switch (attempt.request()) {
        case Request.Decide check when check.op() == Op.CHECK ->
            recorder.checked(
                workspace.metBy(check.party()),
                check.amounts(),
                answer,
                attempt.start(),
                attempt.end());
        case Request.Decide decide when answer.status() == Status.NO_LIMIT ->
            recorder.effects.noLimit(
                workspace, decide.amounts(), answer, attempt.start(), attempt.end());
        case Request.ReadUsage _, ReadSubject _, Request.ListLimits _ ->
            recorder.read(workspace, attempt.request(), answer, attempt.start(), attempt.end());
        case Request.ListHolds _ when answer instanceof Answer.Holds page ->
            listing(name, attempt, page, keys);
        default -> {}
      }
    }
    return keys;
  }

  /** Call once, after the last workspace. */
  public Findings finish() {
    return audit.finish(0).findings();
  }

  private KeyOutcome key(AuditedWorkspace workspace, List<Exchange> attempts) {
    KeyOutcome key = new KeyOutcome(attempts, recorder.settings);
    if (!recorder.report(KeyRules.check(key))) {
      if (key.decision == Status.ALLOWED && key.decidedAtMs == null) {
        throw new IllegalArgumentException("this key was not followed to its outcome" + key);
      }
      recorder.effects.decided(workspace, key);
    }
    return key;
  }

  private void listing(
      String workspace, Exchange listing, Answer.Holds page, Map<String, KeyOutcome> keys) {
    for (Answer.OpenHold hold : page.holds()) {
      KeyOutcome key = keys.get(hold.key());
      if (key == null || !HoldRules.mayBeListed(key, listing.start())) {
        recorder.findings.report(
            Promise.P7, workspace, hold.key() + " was not an open hold\n  " + listing);
      }
    }
  }

  private static void change(AuditedWorkspace workspace, List<Exchange> attempts) {
    Exchange done = firstSuccess(attempts);
    long sentAt = attempts.getFirst().start();
    if (done != null && done.request() instanceof Request.PutLimit put) {
      workspace.put(put.name(), put.spec(), put.size(), sentAt, done.end());
    } else if (done != null && done.request() instanceof Request.DeleteLimit delete) {
      workspace.delete(delete.name(), sentAt, done.end());
    } else if (done != null
        && done.request() instanceof SetOverride override
        && done.answer() instanceof Answer.Limit limit) {
      workspace.override(override, limit.spec(), sentAt, done.end());
    }
  }

  private void grant(AuditedWorkspace workspace, List<Exchange> attempts) {
    Exchange done = firstSuccess(attempts);
    if (done == null || !(done.answer() instanceof Answer.Granted first)) {
      return;
    }
    for (Exchange attempt : attempts) {
      if (attempt.answer() instanceof Answer.Granted again
          && (again.periodStartMs() != first.periodStartMs()
              || again.amount() != ((Request.Grant) attempt.request()).amount())) {
        recorder.findings.report(
            Promise.P1,
            workspace.name(),
            "a grant was made twice, or for another amount\n  " + attempt);
      }
    }
    if (!workspace.grant(
        ((Request.Grant) done.request()).name(), first, attempts.getFirst().start(), done.end())) {
      recorder.findings.report(Promise.P9, workspace.name(), "no period starts then\n  " + done);
    }
  }

  private static @Nullable Exchange firstSuccess(List<Exchange> attempts) {
    return attempts.stream()
        .filter(attempt -> attempt.status() == Status.OK || attempt.status() == Status.GRANTED)
        .min(Comparator.comparingLong(Exchange::end))
        .orElse(null);
  }

  private static @Nullable String key(Request request) {
    return request instanceof Request.Decide decide && decide.op() != Op.CHECK
        ? decide.key()
        : null;
  }

  private static @Nullable String changeId(Request request) {
    return request instanceof Request.LimitChange change ? Long.toString(change.changeId()) : null;
  }

  private static Party partyOf(Request request) {
    return switch (request) {
      case Request.Decide decide -> decide.party();
      case ReadSubject read -> read.party();
      case SetOverride override -> override.party();
      default -> Party.NONE;
    };
  }

  private static @Nullable String grantId(Request request) {
    return request instanceof Request.Grant grant ? grant.name() + " " + grant.key() : null;
  }

  private static Map<String, List<Exchange>> group(
      List<Exchange> exchanges, Function<Request, @Nullable String> keyOf) {
    Map<String, List<Exchange>> groups = new LinkedHashMap<>();
    for (Exchange exchange : exchanges) {
      String key = keyOf.apply(exchange.request());
      if (key != null) {
        groups.computeIfAbsent(key, _ -> new ArrayList<>()).add(exchange);
      }
    }
    return groups;
  }
}
