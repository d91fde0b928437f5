package io.tallyhall.audit;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.audit.history.AuditSettings;
import io.tallyhall.audit.history.Findings;
import io.tallyhall.audit.limits.AuditedWorkspace;
import io.tallyhall.audit.limits.SentChange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Feeds an audit with plain requests and answers, as one of bench's threads would. */
final class ScriptedClient {
  /** Takes an attempt's answer. */
  @FunctionalInterface
  interface Attempt {
    void answered(Answer answer, long now);
  }

  private final Audit audit;
  private final HistoryRecorder recorder;
  private final AuditedWorkspace workspace;
  private final Map<String, AuditedKey> keys = new HashMap<>();

  ScriptedClient(AuditSettings settings) {
    audit = new Audit(settings);
    recorder = audit.newRecorder();
    workspace = audit.workspace("w", "", false);
  }

  Attempt sent(Request request, long sentAt) {
    return switch (request) {
      case Request.Decide check when check.op() == Op.CHECK ->
          (answer, now) -> recorder.checked(workspace, check.amounts(), answer, sentAt, now);
      case Request.Decide decide -> {
        AuditedKey key = keys.computeIfAbsent(decide.key(), _ -> recorder.newKey(workspace));
        key.sent(decide, sentAt);
        yield (answer, now) -> key.answered(decide, answer, sentAt, now);
      }
      case Request.PutLimit put -> {
        SentChange change = workspace.put(put.name(), put.spec(), put.size(), sentAt);
        yield (_, now) -> change.acknowledge(now);
      }
      case Request.Grant grant ->
          (answer, now) -> workspace.grant(grant.name(), (Answer.Granted) answer, sentAt, now);
      default -> (answer, now) -> recorder.read(workspace, request, answer, sentAt, now);
    };
  }

  void abandon(String key) {
    keys.remove(key).abandon();
  }

  /** Gives every question this answer. */
  void answerQuestions(Answer answer, long now) {
    for (AuditedKey key : recorder.openKeys()) {
      Request.Decide question = key.question();
      key.sent(question, now);
      key.answered(question, answer, now, now + 1);
    }
  }

  /** Finish-only resends, look-ups and releases that settle the keys still in doubt or held. */
  List<Request.Decide> questions() {
    return recorder.openKeys().stream().map(AuditedKey::question).filter(Objects::nonNull).toList();
  }

  Findings finish() {
    return audit.finish(0).findings();
  }
}
