package io.tallyhall.cli.backup;

/** What a run does about keys. */
enum RunKind {
  /** Makes a backup, and compares all its keys with the cluster's. */
  PROVED,

  /** Makes a backup by adding the keys since the last one. It reads no older key. */
  QUICK,

  /** Compares the keys of a finished backup, and mends them. Quick rounds go on meanwhile. */
  PROOF
}
