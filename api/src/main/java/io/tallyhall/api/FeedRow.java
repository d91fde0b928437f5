package io.tallyhall.api;

import org.jspecify.annotations.Nullable;

/**
 * One line item.
 *
 * @param decidedAtMs says which period counts it
 */
public record FeedRow(
    String id,
    Type type,
    String workspace,
    String key,
    Amounts amounts,
    long decidedAtMs,
    @Nullable String subject,
    @Nullable String member,
    Labels labels) {
  /** The order is part of the wire format. */
  public enum Type {
    BILLED,
    REFUNDED
  }
}
