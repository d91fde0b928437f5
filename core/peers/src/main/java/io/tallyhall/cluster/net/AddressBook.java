package io.tallyhall.cluster.net;

import io.tallyhall.platform.Clock;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The members that this node has lately heard from or about, and whether they answer. Beyond {@link
 * #CAPACITY} the least recently used are forgotten. A known member's peer address changes only by
 * {@link #relocate}.
 */
public final class AddressBook {
  static final int CAPACITY = 2_048;
  private static final long NEVER = Long.MIN_VALUE / 2;

  /** Peers are heard at least once a second. */
  private static final long IN_TOUCH_MILLIS = 2_000;

  /** A needed peer is dialled far more often. One that no longer shows it may be lost for good. */
  private static final long EXPIRY_KEPT_MILLIS = 3_000;

  private static final class Contact {
    Member member;
    byte[] addressMark;
    long heardMillis = NEVER;
    long greetedMillis = NEVER;
    long seenExpiredMillis = NEVER;
    boolean suspect;

    Contact(Member member) {
      this.member = member;
      this.addressMark = PeerFrame.markOf(member.peer());
    }
  }

  private final Clock clock;
  private final LinkedHashMap<Long, Contact> contacts = new LinkedHashMap<>(64, 0.75f, true);
  private Member self;
  private BiConsumer<Member, Member> claimed = (_, _) -> {};
  private BiConsumer<Member, Member> reported = (_, _) -> {};
  private BooleanSupplier greetsAlways = () -> false;
  private long changes;

  public AddressBook(Clock clock, Member self) {
    this.clock = clock;
    this.self = self;
  }

  public Member self() {
    return self;
  }

  /** Takes a higher revision of this node's own details. */
  public void revise(Member newSelf) {
    self = newSelf;
  }

  /**
   * Each listener is given a known member, and the same identity at another address.
   *
   * @param onClaim when a node at that address says so itself
   * @param onReport when a third node does
   */
  public void listenToMoves(
      BiConsumer<Member, Member> onClaim, BiConsumer<Member, Member> onReport) {
    claimed = onClaim;
    reported = onReport;
  }

  /** A node that is moving may hear its peers, through its old address, and yet not be accepted. */
  public void greetAlwaysWhile(BooleanSupplier isMoving) {
    greetsAlways = isMoving;
  }

  public void relocate(Member member) {
    put(member);
  }

  public boolean hasHeardAnybody() {
    return contacts.values().stream().anyMatch(contact -> contact.heardMillis != NEVER);
  }

  /** All that it has heard in this run. */
  public List<Member> membersHeard() {
    return contacts.values().stream()
        .filter(contact -> contact.heardMillis != NEVER)
        .map(contact -> contact.member)
        .toList();
  }

  public long selfId() {
    return self.id();
  }

  public String nameOf(long id) {
    return Member.nameOf(member(id), id);
  }

  /** What all of a node's lanes and identities share; a stand-in if the member is unknown. */
  public String nodeAddressOf(long id) {
    Member member = member(id);
    return member == null ? Long.toString(id) : member.nodeAddress();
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
      if (member.id() == self.id()) {
        continue;
      }
      if (known == null
          || (known.peer().equals(member.peer()) && known.revision() < member.revision())) {
        put(member);
      } else if (member.supersedes(known)) {
        reported.accept(known, member);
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

  public void showedExpiredCertificate(long id) {
    Contact contact = contacts.get(id);
    if (contact != null) {
      contact.seenExpiredMillis = clock.monotonicMillis();
    }
  }

  /** The nodes to which a connection has just failed because their certificates have expired. */
  public List<Long> seenExpired() {
    long since = clock.monotonicMillis() - EXPIRY_KEPT_MILLIS;
    return contacts.values().stream()
        .filter(contact -> contact.seenExpiredMillis > Math.max(since, contact.heardMillis))
        .map(contact -> contact.member.id())
        .toList();
  }

  void heard(long id) {
    Contact contact = contacts.get(id);
    if (contact != null) {
      contact.heardMillis = clock.monotonicMillis();
      contact.suspect = false;
    }
  }

  /**
   * True once in the interval for a node that answers. One that does not may have this identity at
   * another address, so every frame must say where it comes from.
   */
  boolean takeGreetingTurn(long id, long intervalMillis) {
    Contact contact = contacts.get(id);
    long now = clock.monotonicMillis();
    if (contact == null
        || (now - contact.greetedMillis < intervalMillis
            && now - contact.heardMillis < IN_TOUCH_MILLIS
            && !greetsAlways.getAsBoolean())) {
      return false;
    }
    contact.greetedMillis = now;
    return true;
  }

  /**
   * Whether the greeting's sender is the one that holds its identity here. It needs no higher
   * revision, since it may have come back on an old disk.
   */
  boolean admits(Member sender) {
    if (sender.id() == self.id()) {
      return false;
    }
    Member known = member(sender.id());
    if (known != null && !known.peer().equals(sender.peer())) {
      claimed.accept(known, sender);
      return false;
    }
    // On an old disk it may not know of its own moves, which must still outrank its old addresses.
    put(known == null ? sender : sender.reaching(known.place()));
    return true;
  }

  /** The same for a frame that has only a mark of the sender's address. */
  boolean admits(long sender, byte[] addressMark) {
    Contact contact = contacts.get(sender);
    return contact == null || Arrays.equals(contact.addressMark, addressMark);
  }

  private void put(Member member) {
    Contact contact = contacts.computeIfAbsent(member.id(), _ -> new Contact(member));
    if (!contact.member.equals(member)) {
      contact.member = member;
      contact.addressMark = PeerFrame.markOf(member.peer());
      contact.suspect = false;
      changes++;
    }
    if (contacts.size() > CAPACITY) {
      contacts.pollFirstEntry();
    }
  }
}
