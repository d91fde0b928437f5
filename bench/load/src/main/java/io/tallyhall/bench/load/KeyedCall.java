package io.tallyhall.bench.load;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.audit.AuditedKey;
import io.tallyhall.bench.stats.CallKind;

/** A call with a key, whose attempts and answers all go into that key's audit. */
class KeyedCall extends LoadCall {
  final Request.Decide decide;
  final AuditedKey auditedKey;

  KeyedCall(
      GroupLoad load,
      CallKind kind,
      Request.Decide decide,
      Position position,
      AuditedKey auditedKey,
      long startAt) {
    super(load, kind, decide, position, startAt);
    this.decide = decide;
    this.auditedKey = auditedKey;
  }

  @Override
  final void sending(long now) {
    auditedKey.sent(decide, now);
  }

  @Override
  final void audit(Answer answer, long sentAt, long now) {
    auditedKey.answered(decide, answer, sentAt, now);
  }
}
