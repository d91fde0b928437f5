package io.tallyhall.cluster.identity;

import io.tallyhall.cluster.net.Member;

/**
 * Ends a process whose peers have since counted another run. Only a restart asks what it missed.
 */
public final class DisplacedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  DisplacedException(Member witness, Member successor) {
    super(
        "%s has taken the node at %s for %s while this one was silent; stop that one, and start this one again"
            .formatted(witness.name(), successor.peer(), successor.name()));
  }

  DisplacedException(String proof) {
    super("this data folder is a copy, and must decide nothing more: " + proof);
  }
}
