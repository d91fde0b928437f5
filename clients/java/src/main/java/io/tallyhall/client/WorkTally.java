package io.tallyhall.client;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** What a scope's work has used, and how much of that is in bills. Its keeper guards it. */
final class WorkTally {
  private final Amounts reserved;
  private final Map<String, Long> used = new HashMap<>();
  private Amounts billed = Amounts.NONE;
  private boolean ended;
  private boolean succeeded;

  WorkTally(Amounts reserved) {
    this.reserved = reserved;
  }

  static boolean hasWork(Amounts amounts) {
    return amounts.toMap().values().stream().anyMatch(amount -> amount > 0);
  }

  static Amounts without(Amounts amounts, Set<String> meters) {
    Map<String, Long> others = amounts.toMap();
    others.keySet().removeAll(meters);
    return others.isEmpty() ? Amounts.NONE : Amounts.of(others);
  }

  /** The message of {@code no_limit} ends with the meter's name. Empty after any other answer. */
  static Amounts withoutUncappedMeter(Amounts amounts, Answer answer) {
    if (answer instanceof Answer.Refused refused && refused.status() == Status.NO_LIMIT) {
      String meter = refused.message().substring(refused.message().lastIndexOf(' ') + 1);
      return amounts.toMap().containsKey(meter) ? without(amounts, Set.of(meter)) : Amounts.NONE;
    }
    return Amounts.NONE;
  }

  void use(String meter, long amount) {
    if (ended) {
      throw new IllegalStateException("the reservation is already settled");
    }
    if (!reserved.toMap().containsKey(meter)) {
      throw new InvalidRequestException(meter + " was not reserved");
    }
    Rules.checkAmount("amount", amount);
    long total = used.getOrDefault(meter, 0L) + amount;
    Rules.checkAmount("the total used", total);
    used.put(meter, total);
  }

  /** Only the first call counts. */
  void end(boolean success) {
    if (!ended) {
      ended = true;
      succeeded = success;
    }
  }

  boolean hasEnded() {
    return ended;
  }

  boolean hasCounted() {
    return !used.isEmpty();
  }

  boolean hasRest() {
    return hasWork(rest());
  }

  /** The amounts of the next bill. Empty if the hold is to be released. */
  Amounts takeRest() {
    Amounts rest = rest();
    billed = due();
    return rest;
  }

  Amounts rest() {
    Map<String, Long> rest = due().toMap();
    rest.replaceAll((meter, due) -> due - billed.get(meter));
    return rest.isEmpty() ? Amounts.NONE : Amounts.of(rest);
  }

  private Amounts due() {
    if (used.isEmpty()) {
      return succeeded ? reserved : Amounts.NONE;
    }
    Map<String, Long> amounts = reserved.toMap();
    amounts.replaceAll((meter, held) -> used.getOrDefault(meter, 0L));
    return Amounts.of(amounts);
  }
}
