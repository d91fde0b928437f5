package io.tallyhall.bench.plan;

import io.tallyhall.audit.limits.AuditedWorkspace;
import java.util.concurrent.atomic.AtomicLong;

/** One workspace of the run. */
public final class Tenant {
  /** Who sends this workspace's traffic. */
  public enum Sender {
    THIS_PART,
    ALL_PARTS,
    ANOTHER_PART
  }

  public final AuditedWorkspace audited;
  public final Sender sender;

  /** Keys 0 up to this were charged beforehand. */
  public final long history;

  /** By limit: the size it is put with, and what is spent on it beforehand apart from history. */
  public final long[] sizes;

  public final long[] spent;

  final long keySeed;
  final AtomicLong sequence = new AtomicLong();

  Tenant(
      AuditedWorkspace audited,
      Sender sender,
      long history,
      long[] sizes,
      long[] spent,
      long keySeed) {
    this.audited = audited;
    this.sender = sender;
    this.history = history;
    this.sizes = sizes;
    this.spent = spent;
    this.keySeed = keySeed;
  }

  public String workspace() {
    return audited.name();
  }
}
