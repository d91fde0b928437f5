package io.tallyhall.replication.local;

import io.tallyhall.platform.Clock;
import io.tallyhall.raft.Contacts;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Notes the gaps in each peer's {@link DiskWord}s, which come several times a second. */
final class PeerContacts implements Contacts {
  /** No vouch can pass over a node that was silent for less: its probe takes this long. */
  private static final long SILENCE_MILLIS = 1_000;

  private static final class Contact {
    long heardMillis;
    long heardBeforeSilenceMillis = Long.MIN_VALUE;
    boolean died;
  }

  private final Clock clock;
  private final Map<Long, Contact> byNode = new HashMap<>();

  PeerContacts(Clock clock) {
    this.clock = clock;
  }

  void heard(long node) {
    Contact contact = current(node);
    if (contact == null) {
      contact = new Contact();
      byNode.put(node, contact);
    }
    contact.heardMillis = now();
    contact.died = false;
  }

  /** Its connection was reset or refused. */
  void died(long node) {
    Contact contact = current(node);
    if (contact != null) {
      contact.died = true;
    }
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
    return contact != null && now() - contact.heardMillis < SILENCE_MILLIS;
  }

  @Override
  public boolean fellSilentAfter(long node, long time) {
    Contact contact = current(node);
    return contact != null && contact.heardBeforeSilenceMillis > time;
  }

  private @Nullable Contact current(long node) {
    Contact contact = byNode.get(node);
    if (contact != null && !contact.died && !isHeard(node)) {
      contact.heardBeforeSilenceMillis = contact.heardMillis;
    }
    return contact;
  }
}
