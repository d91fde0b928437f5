package io.tallyhall.ledger.budget;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Status;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * A PUT or DELETE and its answer, kept so that a late copy cannot undo a later change. Refusals are
 * kept too, since what was refused then might succeed now.
 */
public record PastChange(long id, Answer answer) {
  void write(ByteWriter out) {
    out.fixed64(id).varint(answer.status().ordinal());
    switch (answer) {
      case Answer.Limit limit ->
          limit.spec().write(out.string(limit.name()).varint(limit.size()).varint(limit.version()));
      case Answer.Conflict conflict -> out.string(conflict.message());
      case Answer.Refused refused -> out.string(refused.message());
      default -> throw new AssertionError(answer);
    }
  }

  static PastChange read(ByteReader in) {
    long id = in.fixed64();
    Status status = in.oneOf(Status.values());
    String text = in.string();
    if (status != Status.OK) {
      return new PastChange(
          id,
          status == Status.CONFLICT
              ? new Answer.Conflict(text, null)
              : new Answer.Refused(status, text));
    }
    long size = in.varint();
    long version = in.varint();
    return new PastChange(id, new Answer.Limit(text, LimitSpec.read(in), size, version));
  }
}
