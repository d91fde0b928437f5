package io.tallyhall.audit.keys;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Op;
import io.tallyhall.api.Status;
import io.tallyhall.audit.history.Exchange;
import org.jspecify.annotations.Nullable;

/** What one answer reveals about its key. Each method gives null if it says nothing of that. */
final class Revealed {
  private Revealed() {}

  static @Nullable Status decision(Exchange attempt) {
    if (attempt.answer() instanceof Answer.Found found) {
      return found.decision();
    }
    return switch (attempt.status()) {
      case ALLOWED, DENIED, VOIDED -> attempt.status();
      default -> hold(attempt) == null ? null : Status.ALLOWED;
    };
  }

  static @Nullable Long decidedAtMs(Exchange attempt) {
    return switch (attempt.answer()) {
      case Answer.Allowed allowed -> Long.valueOf(allowed.decidedAtMs());
      case Answer.Denied denied -> Long.valueOf(denied.decidedAtMs());
      case Answer.Found found -> Long.valueOf(found.decidedAtMs());
      case Answer.Committed committed when attempt.op() == Op.RECORD -> committed.decidedAtMs();
      case null, default -> null;
    };
  }

  /** A record counts as a hold that was committed at once. */
  static @Nullable HoldState hold(Exchange attempt) {
    Answer.HoldView view = view(attempt);
    if (view != null) {
      return view.state();
    } else if (attempt.answer() instanceof Answer.Conflict conflict) {
      return conflict.hold();
    }
    return switch (attempt.status()) {
      case COMMITTED -> HoldState.COMMITTED;
      case EXTENDED -> HoldState.OPEN;
      case EXPIRED -> HoldState.EXPIRED;
      default -> null;
    };
  }

  static @Nullable HoldState ending(Exchange attempt) {
    HoldState hold = hold(attempt);
    return hold == HoldState.OPEN ? null : hold;
  }

  static @Nullable Long expiresAtMs(Exchange attempt) {
    if (attempt.answer() instanceof Answer.Extended extended) {
      return extended.expiresAtMs();
    }
    Answer.HoldView view = view(attempt);
    return view == null ? null : view.expiresAtMs();
  }

  /** What a commit or a record charged. */
  static @Nullable Amounts committed(Exchange attempt) {
    return switch (attempt.answer()) {
      case Answer.Committed committed -> committed.amounts();
      case Answer.Found found
          when found.hold() == null
              ? !found.committed().isEmpty()
              : hold(attempt) == HoldState.COMMITTED ->
          found.committed();
      case null, default -> null;
    };
  }

  /** Whether it is a decision or commit that an earlier delivery made. */
  static boolean isReplay(Exchange attempt) {
    return switch (attempt.answer()) {
      case Answer.Allowed allowed -> allowed.replayed();
      case Answer.Denied denied -> denied.replayed();
      case Answer.Committed committed -> committed.replayed();
      case null, default -> false;
    };
  }

  static Answer.@Nullable HoldView view(Exchange attempt) {
    return switch (attempt.answer()) {
      case Answer.Allowed allowed -> allowed.hold();
      case Answer.Found found -> found.hold();
      case Answer.Reported reported -> reported.hold();
      case null, default -> null;
    };
  }
}
