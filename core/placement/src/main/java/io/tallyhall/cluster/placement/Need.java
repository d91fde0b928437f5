package io.tallyhall.cluster.placement;

/** Why a node would copy a workspace's slices to servers that have none of their replicas. */
enum Need {
  NONE,
  /** An operator has split it. Only servers with room take a part. */
  CHOICE,
  /** An operator has named a number of servers. Even a fuller one will do. */
  ORDER,
  /** Its servers cannot carry it. Any will do, and soon. */
  LOAD
}
