package io.tallyhall.replication.local;

import io.tallyhall.platform.Clock;
import io.tallyhall.raft.Contacts;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Notes when a peer may have run unheard. One that runs sends {@link DiskWord}s several times a
 * second, and the machine of one that does not refuses ours as often.
 */
final class PeerContacts implements Contacts {
  /** No vouch can pass over a node that was silent for less: its probe takes this long. */
  private static final long SILENCE_MILLIS = 1_000;

  /** One that was stopped has to start up as well. */
  private static final long SILENCE_AFTER_STOP_MILLIS = 3_000;

  private static final class Contact {
    long signMillis;
    long signBeforeSilenceMillis = Long.MIN_VALUE;
    boolean runs;
  }

  private final Clock clock;
  private final Map<Long, Contact> byNode = new HashMap<>();

  PeerContacts(Clock clock) {
    this.clock = clock;
  }

  void heard(long node) {
    noteSign(node, true);
  }

  void died(long node) {
    noteSign(node, false);
  }

  void forget(long node) {
    byNode.remove(node);
  }

  @Override
  public long now() {
    return clock.monotonicMillis();
  }

  @Override
  public boolean isHeard(long node) {
    Contact contact = byNode.get(node);
    return contact != null && contact.runs && !isSilent(contact);
  }

  @Override
  public boolean fellSilentAfter(long node, long time) {
    Contact contact = current(node);
    return contact != null && contact.signBeforeSilenceMillis > time;
  }

  private void noteSign(long node, boolean runs) {
    Contact contact = current(node);
    if (contact == null) {
      contact = new Contact();
      byNode.put(node, contact);
    }
    contact.signMillis = now();
    contact.runs = runs;
  }

  private boolean isSilent(Contact contact) {
    return now() - contact.signMillis
        >= (contact.runs ? SILENCE_MILLIS : SILENCE_AFTER_STOP_MILLIS);
  }

  private @Nullable Contact current(long node) {
    Contact contact = byNode.get(node);
    if (contact != null && isSilent(contact)) {
      contact.signBeforeSilenceMillis = contact.signMillis;
    }
    return contact;
  }
}
