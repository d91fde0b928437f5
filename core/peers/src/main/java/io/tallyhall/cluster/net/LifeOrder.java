package io.tallyhall.cluster.net;

import static java.util.Objects.requireNonNull;

import io.tallyhall.cluster.net.LifeStamp.Row;
import io.tallyhall.platform.KnownLives;
import io.tallyhall.platform.KnownLives.Known;
import io.tallyhall.platform.Life;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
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
    /**
     * It is meant for another life of this node, follows a list that has not arrived, or comes from
     * an earlier life than this node's disk recalls.
     */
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

    /** The lives in its list that only its disk speaks for, until they have been weighed. */
    List<Row> recalled = List.of();
  }

  private final long self;
  private final KnownLives lives;
  private final Supplier<Set<Long>> peers;
  private final Consumer<Known> outranked;
  private final Long2ObjectLinkedOpenHashMap<Link> links = new Long2ObjectLinkedOpenHashMap<>();
  private List<Row> list = List.of();
  private Set<Long> listedPeers = Set.of();
  private long listedChanges = -1;
  private long version;

  /**
   * @param peers gives the same set until they change
   * @param outranked is given a later life of this node's own identity
   */
  public LifeOrder(
      long self,
      RandomGenerator random,
      KnownLives lives,
      Supplier<Set<Long>> peers,
      Consumer<Known> outranked) {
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
    if (!news.isEmpty() && addressee != null && !listedPeers.contains(node)) {
      news = new ArrayList<>(list);
      news.add(new Row(node, addressee));
    }
    long toLife = addressee == null ? NO_LIFE : addressee.life().number();
    return new LifeStamp(own().number(), toLife, version, link.heardHere, news);
  }

  /** A frame of format 5 has no stamp. */
  Trust judge(long sender, @Nullable LifeStamp stamp) {
    if (stamp == null) {
      return lives.of(sender) == null ? Trust.EVERYTHING : Trust.NOTHING;
    }
    Link link = link(sender);
    link.heardThere = stamp.heard();
    for (Row row : stamp.list()) {
      if (!isRecalledOfAnother(row)) {
        learn(row);
      }
    }
    Known known = lives.of(sender);
    if (known == null) {
      link.heardHere = 0;
      return Trust.CALLS_OUT_OF_STEP;
    } else if (known.life().number() != stamp.life()) {
      // The next list shows it the later life.
      link.heardThere = 0;
      return known.recalled() ? Trust.CALLS_OUT_OF_STEP : Trust.NOTHING;
    }
    if (!stamp.list().isEmpty() && !covers(link.heardHere, stamp.version())) {
      link.heardHere = stamp.version();
      link.recalled = stamp.list().stream().filter(this::isRecalledOfAnother).toList();
    }
    if (!covers(link.heardHere, stamp.version())
        || (stamp.toLife() != NO_LIFE && stamp.toLife() != own().number())) {
      return Trust.CALLS_OUT_OF_STEP;
    }
    return weighRecalled(sender, link) && lives.isKept(sender) ? Trust.EVERYTHING : Trust.CALLS;
  }

  private boolean isRecalledOfAnother(Row row) {
    return row.known().recalled() && row.node() != self;
  }

  /**
   * Only a node that is asking needs them. The sender's disk may come from a trial, whose lives
   * must not put out the real ones, so this is false until it is known to have this node's history.
   */
  private boolean weighRecalled(long sender, Link link) {
    if (!link.recalled.isEmpty() && lives.isAsking()) {
      if (!lives.sharesItsHistoryWith(sender)) {
        return false;
      }
      link.recalled.forEach(this::learn);
    }
    link.recalled = List.of();
    return true;
  }

  private void learn(Row row) {
    Known told = row.known();
    Known known = lives.of(row.node());
    boolean isLater = known == null || told.life().isAfter(known.life());
    if (row.node() == self) {
      if (isLater) {
        outranked.accept(told);
      }
    } else if (isLater || (!told.recalled() && new Known(told.life(), true).equals(known))) {
      lives.put(row.node(), told);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void updateList() {
    Set<Long> now = peers.get();
    if (now == listedPeers && lives.changes() == listedChanges) {
      return;
    }
    listedPeers = now;
    listedChanges = lives.changes();
    List<Row> rows = new ArrayList<>(List.of(new Row(self, new Known(own(), false))));
    for (long peer : now) {
      Known known = lives.of(peer);
      if (known != null) {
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
