package io.tallyhall.ledger.state;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.HolderName;
import io.tallyhall.ledger.claims.NumberedQueue;
import io.tallyhall.ledger.claims.Verdict;
import io.tallyhall.ledger.command.Hold;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.ledger.command.PendingClaim;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A range's claims that wait for a verdict, and at home the verdicts that holders may not have
 * copied. Only the workspace at a range's lower end has the first, and that at its upper end the
 * second.
 */
public final class Claims implements LedgerPart<Claims> {
  /** By the account's slot. An empty queue stays, because it knows the next number. */
  private final TreeMap<Position, NumberedQueue<PendingClaim>> pending = new TreeMap<>();

  /** By the account's slot, then by holder. */
  private final TreeMap<Position, TreeMap<HolderName, NumberedQueue<Verdict>>> verdicts =
      new TreeMap<>();

  private final Map<Position, PendingClaim> claimedKeys = new HashMap<>();
  private final PartyClaims ofParties = new PartyClaims();
  private int pendingCommits;
  private long lateRowAtMs;

  /** The latest time under which a row of the feed was stored that was made before, or 0. */
  public long lateRowAtMs() {
    return lateRowAtMs;
  }

  public void noteLateRow(long storedAtMs) {
    lateRowAtMs = Math.max(lateRowAtMs, storedAtMs);
  }

  public PartyClaims ofParties() {
    return ofParties;
  }

  public boolean anyPending() {
    return !claimedKeys.isEmpty();
  }

  /** Each of them is for one of the {@link WaitingCommits}. */
  public int pendingCommits() {
    return pendingCommits;
  }

  public boolean isPending(Position key) {
    return anyPending() && claimedKeys.containsKey(key);
  }

  public boolean asksForHold(Position key) {
    PendingClaim claim = claimedKeys.get(key);
    return claim != null && claim.wanted() instanceof Hold;
  }

  /** For reading only. */
  public NumberedQueue<PendingClaim> pending(Account account) {
    NumberedQueue<PendingClaim> queue = pending.get(account.slot());
    return queue == null ? new NumberedQueue<>() : queue;
  }

  /** For reading only. */
  public NumberedQueue<Verdict> verdicts(Account account, HolderName holder) {
    Map<HolderName, NumberedQueue<Verdict>> byHolder = verdicts.get(account.slot());
    NumberedQueue<Verdict> queue = byHolder == null ? null : byHolder.get(holder);
    return queue == null ? new NumberedQueue<>() : queue;
  }

  /** No pending claim will have its record stored under an earlier time. */
  long oldestTimeMs() {
    return pending.values().stream()
        .flatMap(queue -> queue.from(0).stream())
        .mapToLong(PendingClaim::madeAtMs)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** At home: the holders that have ever had a claim judged. */
  public Set<HolderName> claimingHolders(Account account) {
    return verdicts.getOrDefault(account.slot(), new TreeMap<>()).keySet();
  }

  /**
   * Before a claim is added in cluster format 8. Home may have judged claims that this range has
   * lost, and would answer another one of the same number with that verdict. False while earlier
   * claims are pending.
   */
  public boolean skipLostNumbers(Account account, LossMark loss) {
    NumberedQueue<PendingClaim> queue = pending(account);
    if (!loss.awaitsStamp() && queue.next() >= loss.firstUnusedClaim()) {
      return true;
    } else if (loss.awaitsStamp() || queue.size() > 0) {
      return false;
    }
    queue.dropBefore(loss.firstUnusedClaim());
    pending.put(account.slot(), queue);
    return true;
  }

  public void add(Account account, PendingClaim claim) {
    pending.computeIfAbsent(account.slot(), _ -> new NumberedQueue<>()).add(claim);
    index(claim);
    ofParties.add(account, claim);
  }

  private void index(PendingClaim claim) {
    claimedKeys.put(claim.position(), claim);
    pendingCommits += claim.wanted() instanceof KeyRecord.Committed ? 1 : 0;
  }

  private void unindex(PendingClaim claim) {
    claimedKeys.remove(claim.position());
    pendingCommits -= claim.wanted() instanceof KeyRecord.Committed ? 1 : 0;
  }

  public void removeOldest(Account account, int count) {
    NumberedQueue<PendingClaim> queue = pending(account);
    queue.from(0).subList(0, count).forEach(this::unindex);
    queue.dropBefore(queue.first() + count);
  }

  public NumberedQueue<Verdict> editVerdicts(Account account, HolderName holder) {
    return verdicts
        .computeIfAbsent(account.slot(), _ -> new TreeMap<>())
        .computeIfAbsent(holder, _ -> new NumberedQueue<>());
  }

  /** Hands over the verdicts of the homes that lie there. */
  @Override
  public Claims cut(LedgerState ledger, Bounds bounds, long generation) {
    Position first = bounds.first();
    if (anyPending()) {
      throw new AssertionError(
          "a split was logged while " + claimedKeys.size() + " claims were pending");
    }
    Claims upper = new Claims();
    upper.lateRowAtMs = lateRowAtMs;
    upper.verdicts.putAll(verdicts.tailMap(first));
    verdicts.tailMap(first).clear();
    return upper;
  }

  /** For a holder that is about to be absorbed or counted again. It has no claim pending. */
  public void forgetNumbering(Account holder) {
    pending.remove(holder.slot());
  }

  /** At its home, likewise. */
  public void forgetVerdicts(Account holder) {
    verdicts.computeIfPresent(
        holder.slot(),
        (_, byHolder) -> {
          byHolder.remove(holder.holder());
          return byHolder.isEmpty() ? null : byHolder;
        });
  }

  /** At home, once no holder has a claim pending, and each numbers its next from 0. */
  public void forgetAllVerdicts(Account home) {
    verdicts.remove(home.slot());
  }

  /** Not counted, since each holder's are bounded. */
  @Override
  public long heapBytes() {
    return 0;
  }

  @Override
  public Consumer<ImageWriter> freeze() {
    List<Consumer<ImageWriter>> items = new ArrayList<>();
    pending.forEach(
        (slot, queue) -> {
          NumberedQueue<PendingClaim> frozen = queue.copy();
          items.add(
              image ->
                  frozen.write(begin(ImageItem.PENDING_CLAIMS, slot, image), PendingClaim::write));
        });
    verdicts.forEach(
        (slot, byHolder) ->
            byHolder.forEach(
                (holder, queue) -> {
                  NumberedQueue<Verdict> frozen = queue.copy();
                  items.add(
                      image -> {
                        ByteWriter out = begin(ImageItem.VERDICTS, slot, image);
                        holder.write(out);
                        frozen.write(out, Verdict::write);
                      });
                }));
    long lateMs = lateRowAtMs;
    if (lateMs != 0) {
      items.add(image -> image.begin(ImageItem.LATE_ROW).varint(lateMs));
    }
    return image -> items.forEach(item -> item.accept(image));
  }

  private static ByteWriter begin(ImageItem item, Position slot, ImageWriter image) {
    ByteWriter out = image.begin(item);
    slot.write(out);
    return out;
  }

  @Override
  public void join(ImageItem item, ImageReader image) {
    ByteReader in = image.get();
    if (item == ImageItem.LATE_ROW) {
      noteLateRow(in.varint());
      return;
    }
    Position slot = Position.read(in);
    if (item == ImageItem.VERDICTS) {
      verdicts
          .computeIfAbsent(slot, _ -> new TreeMap<>())
          .put(HolderName.read(in), NumberedQueue.read(in, Verdict::read));
    } else {
      NumberedQueue<PendingClaim> queue = NumberedQueue.read(in, PendingClaim::read);
      pending.put(slot, queue);
      for (PendingClaim claim : queue.from(0)) {
        index(claim);
        if (claim.details() != null) {
          ofParties.add(image.accountAt(slot), claim);
        }
      }
    }
  }
}
