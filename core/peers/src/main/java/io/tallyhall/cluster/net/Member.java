package io.tallyhall.cluster.net;

import org.jspecify.annotations.Nullable;

/**
 * One identity and where to reach it. Each lane of a node is a member, under the node's name.
 *
 * @param revision rises whenever the node starts with any other field changed, or returns after
 *     another run of its identity
 * @param format the newest {@link ClusterFormat} that its release reads
 * @param retentionMs how long it was told to remember keys; 0 from a release of format 1
 * @param lanes how many its node runs
 */
public record Member(
    long id,
    long revision,
    String name,
    String http,
    String binary,
    String peer,
    String zone,
    String host,
    int format,
    long retentionMs,
    int lanes) {
  /** The zone of a node that was given none. */
  public static final String UNNAMED_ZONE = "default";

  /** What a move adds to the revision, so that other changes elsewhere never catch up with it. */
  public static final long REVISIONS_PER_MOVE = 1 << 16;

  public Member {
    // Format 1 had no such field.
    format = Math.max(1, format);
    lanes = Math.max(1, lanes);
  }

  /** Counts from 0. */
  public int lane() {
    return LaneAddress.parse(peer).lane();
  }

  /** The peer address that all its node's lanes share. */
  public String nodeAddress() {
    return LaneAddress.parse(peer).node();
  }

  /** Whether that is another lane of this node, or of one that had its name. */
  public boolean isSiblingOf(Member other) {
    return name.equals(other.name) && lane() != other.lane();
  }

  public Member inLane(int lane, int count) {
    String address = new LaneAddress(nodeAddress(), lane).toString();
    return new Member(
        id, revision, name, http, binary, address, zone, host, format, retentionMs, count);
  }

  /** The member's name, or for an identity that no longer has one, a stand-in. */
  public static String nameOf(@Nullable Member member, long id) {
    return member == null ? "gone-" + Long.toHexString(id) : member.name();
  }

  /** Orders an identity's addresses: by the moves that led there, and then arbitrarily. */
  public long place() {
    return ((revision / REVISIONS_PER_MOVE) << Integer.SIZE) | PeerFrame.checksumOf(peer);
  }

  /** Whether this is the same identity at a later address. */
  public boolean supersedes(Member other) {
    return id == other.id && !peer.equals(other.peer) && place() > other.place();
  }

  /** This node at a place that is no earlier than that one, and later unless it has its address. */
  public Member reaching(long place) {
    long moves = (place >> Integer.SIZE) + ((int) place == (int) place() ? 0 : 1);
    return as(id, Math.max(revision, moves * REVISIONS_PER_MOVE + revision % REVISIONS_PER_MOVE));
  }

  public Member as(long newId, long newRevision) {
    return new Member(
        newId, newRevision, name, http, binary, peer, zone, host, format, retentionMs, lanes);
  }
}
