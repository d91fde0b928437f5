package io.tallyhall.cluster.net;

import org.jspecify.annotations.Nullable;

/**
 * One identity and where to reach it.
 *
 * @param revision rises whenever the node starts with any other field changed
 */
public record Member(
    long id,
    long revision,
    String name,
    String http,
    String binary,
    String peer,
    String zone,
    String host) {

  /** The member's name, or for an identity that no longer has one, a stand-in. */
  public static String nameOf(@Nullable Member member, long id) {
    return member == null ? "gone-" + Long.toHexString(id) : member.name();
  }

  public Member as(long newId, long newRevision) {
    return new Member(newId, newRevision, name, http, binary, peer, zone, host);
  }
}
