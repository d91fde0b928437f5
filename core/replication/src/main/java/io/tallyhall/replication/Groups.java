package io.tallyhall.replication;

/** Constants about Raft groups. */
public final class Groups {
  /** The directory's group, which has no positions and no records. */
  public static final long DIRECTORY = 0;

  public static final int MAX_SPLIT_CHILDREN = 256;

  private Groups() {}
}
