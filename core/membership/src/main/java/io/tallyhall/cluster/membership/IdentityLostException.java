package io.tallyhall.cluster.membership;

import io.tallyhall.storage.DamagedException;
import java.util.List;

/** A data folder has data, and no intact file that says whose. */
public final class IdentityLostException extends DamagedException {
  private final transient List<String> dataFiles;

  IdentityLostException(String message, List<String> dataFiles) {
    super(message);
    this.dataFiles = dataFiles;
  }

  /** Without these, the folder counts as empty. */
  public List<String> dataFiles() {
    return dataFiles;
  }
}
