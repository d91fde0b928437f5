package io.tallyhall.bench.load;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.bench.audit.KeyStory;
import io.tallyhall.bench.stats.CallKind;

/** A call with a key, whose attempts and answers all go into that key's story. */
class KeyedCall extends LoadCall {
  final Request.Decide decide;
  final KeyStory story;

  KeyedCall(
      GroupLoad load,
      CallKind kind,
      Request.Decide decide,
      Position position,
      KeyStory story,
      long startAt) {
    super(load, kind, decide, position, startAt);
    this.decide = decide;
    this.story = story;
  }

  @Override
  final void sending(long now) {
    story.sent(decide, now);
  }

  @Override
  final void audit(Answer answer, long sentAt, long now) {
    story.answered(decide, answer, sentAt, now);
  }
}
