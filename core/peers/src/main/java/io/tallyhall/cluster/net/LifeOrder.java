package io.tallyhall.cluster.net;

import static java.util.Objects.requireNonNull;

import io.tallyhall.cluster.net.LifeStamp.Row;
import io.tallyhall.platform.KnownLives;
import io.tallyhall.platform.KnownLives.Known;
import io.tallyhall.platform.Life;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Lets only the latest life of each identity count, wherever its processes run.
 *
 * <p>A frame names the lives of its sender and its addressee, so a node that has answered a life
 * neither hears nor tells an earlier one anything more. Each node also has a list of its peers'
 * lives, and its frames count only where that list has arrived. So a node that has forgotten a
 * life, or has just entered a range, learns of it before it hears anything that rests on it.
 */
public final class LifeOrder {
  /** What may be taken from a frame. Calls are the messages that promise nothing. */
  enum Trust {
    /** It comes from an earlier life. */
    NOTHING,
    /** One of the two nodes has yet to learn something of lives from the other. */
    CALLS_OUT_OF_STEP,
    /** Its sender's life is not yet durable here, or its list is not yet weighed. */
    CALLS,
    EVERYTHING
  }

  private static final long NO_LIFE = 0;

  /** Each process counts its versions from a random one, so none is this near to another's. */
  private static final long VERSIONS_OF_A_PROCESS = 1L << 32;

  private static final class Link {
    long heardHere;
    long heardThere;

    /** A later life that it has named as its own, and has yet to prove alive. */
    @Nullable Row claim;

    long versionAtClaim;

    /** The lives in its list that only its disk speaks for, until they have been weighed. */
    List<Row> recalled = List.of();
  }

  private final long self;
  private final KnownLives lives;
  private final Supplier<Set<Long>> peers;
  private final ObjLongConsumer<Known> outranked;
  private final Long2ObjectLinkedOpenHashMap<Link> links = new Long2ObjectLinkedOpenHashMap<>();

  /** By the peer that recalls them, lives that are later than this node has heard. */
  private final Map<Long, List<Row>> doubts = new TreeMap<>();

  private List<Row> list = List.of();
  private Set<Long> listedPeers = Set.of();
  private long listedChanges = -1;
  private long version;
  private boolean recallsAPeer;

  /** The list leaves out what the disk recalls, since that may come from a trial. */
  private boolean withholds;

  /**
   * @param peers gives the same set until they change
   * @param outranked is given a later life of this node's own identity, and who has told of it
   */
  public LifeOrder(
      long self,
      RandomGenerator random,
      KnownLives lives,
      Supplier<Set<Long>> peers,
      ObjLongConsumer<Known> outranked) {
    this.self = self;
    this.lives = lives;
    this.peers = peers;
    this.outranked = outranked;
    this.version = random.nextLong(VERSIONS_OF_A_PROCESS, Long.MAX_VALUE / 2);
  }

  LifeStamp stampFor(long node) {
    updateList();
    Link link = link(node);
    Known addressee = lives.of(node);
    List<Row> news = link.heardThere == version ? List.of() : list;
    if (!news.isEmpty() && addressee != null && (withholds || !listedPeers.contains(node))) {
      news = new ArrayList<>(list);
      news.add(new Row(node, addressee));
    }
    long toLife = addressee == null ? NO_LIFE : addressee.life().number();
    return new LifeStamp(own().number(), toLife, version, link.heardHere, news);
  }

  /** A frame of format 5 has no stamp. */
  Trust judge(long sender, @Nullable LifeStamp stamp) {
    Trust trust = trustIn(sender, stamp);
    if (trust == Trust.CALLS_OUT_OF_STEP) {
      // A trial's folder stays out of step for good, and must still be found to be one.
      lives.compareHistoryWith(sender);
    }
    return trust;
  }

  private Trust trustIn(long sender, @Nullable LifeStamp stamp) {
    if (stamp == null) {
      return lives.of(sender) == null ? Trust.EVERYTHING : Trust.NOTHING;
    }
    Link link = link(sender);
    link.heardThere = stamp.heard();
    long ownNumber = own().number();
    for (Row row : stamp.list()) {
      if (row.node() == sender && replacesAnotherLife(row)) {
        challenge(link, row);
      } else if (!isRecalledOfAnother(row)) {
        learn(row, sender);
      }
    }
    if (!stamp.list().isEmpty() && own().number() != ownNumber) {
      // A new life weighs every list anew.
      links.clear();
      return Trust.CALLS_OUT_OF_STEP;
    }
    boolean isUnproven = isStillUnproven(link, stamp);
    Known known = lives.of(sender);
    if (known == null) {
      link.heardHere = 0;
      return Trust.CALLS_OUT_OF_STEP;
    } else if (known.life().number() != stamp.life() && !isUnproven) {
      // The next list shows it the later life.
      link.heardThere = 0;
      if (known.recalled() && sharesItsPlace(stamp, sender, known) && lives.isFromNoTrial()) {
        // So the sender need not doubt it, and overtakes it.
        lives.put(sender, new Known(known.life(), false));
      }
      return known.recalled() ? Trust.CALLS_OUT_OF_STEP : Trust.NOTHING;
    }
    if (!stamp.list().isEmpty() && !covers(link.heardHere, stamp.version())) {
      link.heardHere = stamp.version();
      link.recalled = stamp.list().stream().filter(this::isRecalledOfAnother).toList();
      if (link.recalled.isEmpty()) {
        doubts.remove(sender);
      }
    }
    if (!covers(link.heardHere, stamp.version())
        || isUnproven
        || isDoubted(sender)
        || (stamp.toLife() != NO_LIFE && stamp.toLife() != ownNumber)) {
      return Trust.CALLS_OUT_OF_STEP;
    }
    return weighRecalled(sender, link) && lives.isKept(sender) ? Trust.EVERYTHING : Trust.CALLS;
  }

  /** A trial that committed nothing may have had other addresses, which would end the sender. */
  private static boolean sharesItsPlace(LifeStamp stamp, long sender, Known later) {
    return stamp.list().stream()
        .anyMatch(
            row -> row.node() == sender && row.known().life().place() == later.life().place());
  }

  private boolean replacesAnotherLife(Row row) {
    Known known = lives.of(row.node());
    return known != null
        && known.life().number() != row.known().life().number()
        && isLaterThanKnown(row);
  }

  /** A late frame of a process that has ended must not put out the one that has followed it. */
  private void challenge(Link link, Row claim) {
    if (!claim.equals(link.claim)) {
      updateList();
      link.claim = claim;
      link.versionAtClaim = version;
    }
  }

  /** Takes the sender's claim once it has heard the list that this node had when that came. */
  private boolean isStillUnproven(Link link, LifeStamp stamp) {
    Row claim = link.claim;
    if (claim == null || claim.known().life().number() != stamp.life()) {
      return false;
    } else if (isLaterThanKnown(claim) && !covers(stamp.heard(), link.versionAtClaim)) {
      return true;
    }
    link.claim = null;
    learn(claim, claim.node());
    return false;
  }

  private boolean isRecalledOfAnother(Row row) {
    return row.known().recalled() && row.node() != self;
  }

  /**
   * Only a node that is asking needs them. The sender's disk may come from a trial, whose lives
   * must not put out the real ones. So this is false until it is known to have this node's history,
   * and they are neither stored nor passed on.
   */
  private boolean weighRecalled(long sender, Link link) {
    if (!link.recalled.isEmpty() && lives.isAsking()) {
      if (!lives.compareHistoryWith(sender)) {
        return false;
      }
      List<Row> later = link.recalled.stream().filter(this::isLaterThanKnown).toList();
      later.forEach(row -> lives.voidAnswersOf(row.node()));
      doubts.put(sender, later);
    }
    link.recalled = List.of();
    return true;
  }

  private boolean isDoubted(long node) {
    if (doubts.isEmpty()) {
      return false;
    }
    doubts.values().removeIf(rows -> rows.stream().noneMatch(this::isLaterThanKnown));
    return doubts.values().stream()
            .flatMap(List::stream)
            .anyMatch(row -> row.node() == node && isLaterThanKnown(row))
        && lives.isAsking();
  }

  private boolean isLaterThanKnown(Row row) {
    Known known = lives.of(row.node());
    return known == null || row.known().life().isAfter(known.life());
  }

  private void learn(Row row, long teller) {
    Known told = row.known();
    boolean isLater = isLaterThanKnown(row);
    if (row.node() == self) {
      if (isLater) {
        outranked.accept(told, teller);
      }
    } else if (isLater
        || (!told.recalled() && new Known(told.life(), true).equals(lives.of(row.node())))) {
      lives.put(row.node(), told);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void updateList() {
    Set<Long> now = peers.get();
    if (now == listedPeers
        && lives.changes() == listedChanges
        && !(recallsAPeer && withholds != lives.mayBeFromATrial())) {
      return;
    }
    withholds = lives.mayBeFromATrial();
    recallsAPeer = false;
    listedPeers = now;
    listedChanges = lives.changes();
    List<Row> rows = new ArrayList<>(List.of(new Row(self, new Known(own(), false))));
    for (long peer : now) {
      Known known = lives.of(peer);
      recallsAPeer |= known != null && known.recalled();
      if (known != null && !(known.recalled() && withholds)) {
        rows.add(new Row(peer, known));
      }
    }
    if (!rows.equals(list)) {
      list = rows;
      version++;
    }
  }

  private Life own() {
    return requireNonNull(lives.of(self)).life();
  }

  private static boolean covers(long heard, long version) {
    return heard >= version && heard - version < VERSIONS_OF_A_PROCESS;
  }

  private Link link(long node) {
    Link link = links.getAndMoveToLast(node);
    if (link == null) {
      link = new Link();
      links.put(node, link);
      if (links.size() > AddressBook.CAPACITY) {
        links.removeFirst();
      }
    }
    return link;
  }
}
