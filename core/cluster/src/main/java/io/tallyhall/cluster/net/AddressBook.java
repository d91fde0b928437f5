package io.tallyhall.cluster.net;

import io.tallyhall.platform.Clock;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The members that this node has lately heard from or about, and whether they answer. Beyond {@link
 * #CAPACITY} the least recently used are forgotten.
 */
public final class AddressBook {
  static final int CAPACITY = 2_048;
  private static final long NEVER = Long.MIN_VALUE / 2;

  private static final class Contact {
    Member member;
    long heardMillis = NEVER;
    long greetedMillis = NEVER;
    boolean suspect;

    Contact(Member member) {
      this.member = member;
    }
  }

  private final Clock clock;
  private final Member self;
  private final LinkedHashMap<Long, Contact> contacts = new LinkedHashMap<>(64, 0.75f, true);
  private long changes;

  public AddressBook(Clock clock, Member self) {
    this.clock = clock;
    this.self = self;
  }

  public Member self() {
    return self;
  }

  public long selfId() {
    return self.id();
  }

  public String nameOf(long id) {
    return Member.nameOf(member(id), id);
  }

  public @Nullable Member member(long id) {
    if (id == self.id()) {
      return self;
    }
    Contact contact = contacts.get(id);
    return contact == null ? null : contact.member;
  }

  /** Those of the ids that are known, in the same order. */
  public List<Member> members(Collection<Long> ids) {
    return ids.stream().map(this::member).filter(Objects::nonNull).toList();
  }

  public List<Long> idsAt(String peerAddress) {
    return contacts.values().stream()
        .map(contact -> contact.member)
        .filter(member -> member.peer().equals(peerAddress))
        .map(Member::id)
        .toList();
  }

  /** Rises whenever a known member's details change. */
  public long changes() {
    return changes;
  }

  /** Takes what another node says of members, unless something as recent is known. */
  public void learn(Collection<Member> members) {
    for (Member member : members) {
      Member known = member(member.id());
      if (known == null || known.revision() < member.revision()) {
        put(member);
      }
    }
  }

  /** Milliseconds since the node was last heard; huge if it never was. */
  public long silenceMillis(long id) {
    if (id == self.id()) {
      return 0;
    }
    Contact contact = contacts.get(id);
    return clock.monotonicMillis() - (contact == null ? NEVER : contact.heardMillis);
  }

  /** Its address is known, and no call or connection to it has failed since it was last heard. */
  public boolean isReachable(long id) {
    Contact contact = contacts.get(id);
    return id == self.id() || (contact != null && !contact.suspect);
  }

  public void suspect(long id) {
    Contact contact = contacts.get(id);
    if (contact != null) {
      contact.suspect = true;
      contact.greetedMillis = NEVER;
    }
  }

  void heard(long id) {
    Contact contact = contacts.get(id);
    if (contact != null) {
      contact.heardMillis = clock.monotonicMillis();
      contact.suspect = false;
    }
  }

  /** True at most once in the interval, for each node. */
  boolean takeGreetingTurn(long id, long intervalMillis) {
    Contact contact = contacts.get(id);
    long now = clock.monotonicMillis();
    if (contact == null || now - contact.greetedMillis < intervalMillis) {
      return false;
    }
    contact.greetedMillis = now;
    return true;
  }

  /** A node's own greeting needs no higher revision, since it may have come back on an old disk. */
  void put(Member member) {
    if (member.id() == self.id()) {
      return;
    }
    Contact contact = contacts.computeIfAbsent(member.id(), _ -> new Contact(member));
    if (!contact.member.equals(member)) {
      contact.member = member;
      contact.suspect = false;
      changes++;
    }
    if (contacts.size() > CAPACITY) {
      contacts.pollFirstEntry();
    }
  }
}
