package io.tallyhall.ledger.limits;

import io.tallyhall.api.Field;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Omitted;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Request;
import org.jspecify.annotations.Nullable;

/**
 * A PUT of one limit, with a value for each field that it has left out. The leader, apply and a
 * restore each work it out here.
 *
 * @param predecessor a deleted limit whose size it goes on spending, from cluster format 7
 */
public record FilledPut(Request.PutLimit put, @Nullable Limit predecessor) {
  public static FilledPut of(Request.PutLimit put, LimitSet before) {
    return of(put, before, before.live(put.name()));
  }

  /** As if that were the live limit of its name. */
  public static FilledPut of(Request.PutLimit put, LimitSet before, @Nullable Limit live) {
    // A meter that is left out is the limit's name.
    Omitted omitted = put.omitted().but(Field.METER);
    if (live != null && !put.replace()) {
      return new FilledPut(put.stating(omitted.fill(put.spec(), live.spec())), null);
    }
    LimitSpec localized = omitted.fill(put.spec(), before.settings().localize(put.spec()));
    if (live != null) {
      // A PUT that is sent again must not replace a limit that is not yet on that calendar.
      LimitSpec spec = live.spec().isSameLimitAs(put.spec()) ? put.spec() : localized;
      return new FilledPut(
          put.stating(omitted.only(Field.ROLLOVER, Field.ALERT_AT).fill(spec, live.spec())), null);
    }
    PlanLimit terms = put.terms().with(localized);
    return new FilledPut(put.stating(localized), ChangeRule.FORMAT_7.predecessorOf(terms, before));
  }
}
