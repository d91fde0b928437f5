package io.tallyhall.cluster.membership;

import io.tallyhall.storage.DamagedException;

/** A data folder has data, and no intact file that says whose. */
public final class IdentityLostException extends DamagedException {
  IdentityLostException(String message) {
    super(message);
  }
}
