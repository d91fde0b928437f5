package io.tallyhall.replication;

/** Told of changes during the host's flush. It may call the host. */
public interface ReplicaListener {
  /** The replica appeared or its view changed. A split reports the parent, then each child. */
  void changed(ReplicaView replica);

  /** The replica was removed from its group, and is gone from this node until it is added again. */
  void dropped(ReplicaView last);
}
