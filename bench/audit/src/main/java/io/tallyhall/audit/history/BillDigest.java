package io.tallyhall.audit.history;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Labels;
import io.tallyhall.api.Position;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * A sum over bills that depends on each one's workspace, key, labels and amounts, but not on their
 * order or on how a key's work is divided into rows. So millions are compared in constant memory.
 */
public final class BillDigest {
  public long units;
  public long hash;

  public void add(String workspace, String key, Labels labels, Amounts amounts) {
    long ofKey = Position.of(workspace, key).keyLow() + labels.hashCode();
    for (int i = 0; i < amounts.size(); i++) {
      units += amounts.value(i);
      hash += (HashCommon.mix(ofKey + amounts.meter(i).hashCode()) | 1) * amounts.value(i);
    }
  }

  public void add(BillDigest other) {
    units += other.units;
    hash += other.hash;
  }

  public boolean matches(BillDigest other) {
    return units == other.units && hash == other.hash;
  }
}
