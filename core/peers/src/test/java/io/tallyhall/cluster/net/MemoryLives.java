package io.tallyhall.cluster.net;

import io.tallyhall.platform.KnownLives;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

final class MemoryLives implements KnownLives {
  final Set<Long> unsynced = new HashSet<>();
  final Set<Long> uncompared = new HashSet<>();
  final Set<Long> voided = new HashSet<>();
  boolean asking;
  boolean isSuspect;
  boolean isConfirmed;

  private final Map<Long, Known> known = new HashMap<>();
  private long changes;

  @Override
  public @Nullable Known of(long node) {
    return known.get(node);
  }

  @Override
  public void put(long node, Known life) {
    known.put(node, life);
    changes++;
  }

  @Override
  public void voidAnswersOf(long node) {
    voided.add(node);
  }

  @Override
  public boolean isKept(long node) {
    return !unsynced.contains(node);
  }

  @Override
  public boolean isAsking() {
    return asking;
  }

  @Override
  public boolean mayBeFromATrial() {
    return isSuspect;
  }

  @Override
  public boolean compareHistoryWith(long node) {
    return !uncompared.contains(node);
  }

  @Override
  public boolean isFromNoTrial() {
    return isConfirmed;
  }

  @Override
  public boolean isShunnedBy(long node) {
    return false;
  }

  @Override
  public long changes() {
    return changes;
  }
}
