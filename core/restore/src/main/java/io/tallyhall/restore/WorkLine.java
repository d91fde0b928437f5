package io.tallyhall.restore;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Labels;
import io.tallyhall.api.Op;
import io.tallyhall.api.Party;
import io.tallyhall.api.Position;
import io.tallyhall.api.Rules;
import io.tallyhall.ledger.command.Details;
import org.jspecify.annotations.Nullable;

/**
 * One piece of finished work, or a hold that billed nothing, as its caller logged it.
 *
 * @param place where it was read, for messages
 * @param op {@code CHARGE}, {@code COMMIT} or {@code RECORD}: the call whose resend is to replay,
 *     if the backup lacks the key. For {@code RELEASE}, the amounts are those that were held, and
 *     for {@code REPORT} the totals so far.
 * @param namesItsCall false if the log has no op, so that {@code RECORD} stands for any call
 * @param shortfall that the call was answered with, on each meter for which the log says so
 * @param unanswered the call had no answer yet. It may have been decided at any later time, and a
 *     commit may have found its hold gone, so that the work was recorded instead.
 */
public record WorkLine(
    String place,
    String workspace,
    String key,
    Amounts amounts,
    long timeMs,
    Op op,
    boolean namesItsCall,
    Amounts shortfall,
    boolean unanswered,
    Party party,
    Labels labels) {

  public WorkLine(String place, String workspace, String key, Amounts amounts, long timeMs, Op op) {
    this(
        place,
        workspace,
        key,
        amounts,
        timeMs,
        op,
        true,
        Amounts.NONE,
        false,
        Party.NONE,
        Labels.NONE);
  }

  public WorkLine {
    Rules.checkWorkspace(workspace);
    Rules.checkText("key", key);
    if (amounts.isEmpty()) {
      throw new InvalidRequestException("amounts is missing");
    } else if (timeMs <= 0) {
      throw new InvalidRequestException("time must be after 1970");
    }
    shortfall
        .toMap()
        .forEach(
            (meter, amount) -> {
              if (amount > (op == Op.CHARGE ? 0 : amounts.get(meter))) {
                throw new InvalidRequestException(
                    "the shortfall on %s must be a part of a commit's or record's amount, which is all its work"
                        .formatted(meter));
              }
            });
  }

  public WorkLine by(Party newParty) {
    return with(key, amounts, shortfall, newParty, labels);
  }

  public WorkLine labelled(Labels newLabels) {
    return with(key, amounts, shortfall, party, newLabels);
  }

  WorkLine under(String otherKey) {
    return with(otherKey, amounts, shortfall, party, labels);
  }

  WorkLine as(String otherKey, Amounts otherAmounts) {
    return with(otherKey, otherAmounts, Amounts.NONE, party, labels);
  }

  private WorkLine with(
      String key, Amounts amounts, Amounts shortfall, Party party, Labels labels) {
    return new WorkLine(
        place,
        workspace,
        key,
        amounts,
        timeMs,
        op,
        namesItsCall,
        shortfall,
        unanswered,
        party,
        labels);
  }

  WorkLine notBefore(long earliestMs) {
    return timeMs >= earliestMs ? this : billing(op, amounts, earliestMs);
  }

  /** One of the bills that its totals stand for. */
  WorkLine billing(Op call, Amounts part, long atMs) {
    Amounts lacked = part.equals(amounts) ? shortfall : Amounts.NONE;
    return new WorkLine(
        place, workspace, key, part, atMs, call, namesItsCall, lacked, unanswered, party, labels);
  }

  /** How much of its {@code amount} on that meter fitted every limit; 0 if the log does not say. */
  long leastFitted(String meter, long amount) {
    return shortfall.toMap().containsKey(meter) ? Math.max(0, amount - shortfall.get(meter)) : 0;
  }

  boolean mayHaveHeld() {
    return op == Op.COMMIT || !namesItsCall;
  }

  Position position() {
    return Position.of(workspace, key);
  }

  /** Those that a new key at that position gets from this line. */
  @Nullable Details detailsAt(Position key) {
    return Details.at(party.offsetFrom(key), party);
  }

  /** Where such a key is decided. */
  Position decidedAt(Position key) {
    return key.movedBy(party.offsetFrom(key));
  }
}
