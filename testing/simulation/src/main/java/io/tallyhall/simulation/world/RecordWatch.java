package io.tallyhall.simulation.world;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.platform.Disk;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.storage.records.SavedRecords;
import io.tallyhall.storage.records.SavedRecords.SavedFile;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * One lane's folder, which sees each change of its list of record files. No voter may delete its
 * last copy of an unexpired record of its range, whatever the other voters have.
 *
 * @param disk as the process sees it
 * @param faultless the same folder, whose reads never fail
 */
record RecordWatch(Machine machine, int lane, Disk disk, Disk faultless) implements Disk {
  @Override
  public void rename(String from, String to) throws IOException {
    Optional<SavedRecords> before = to.equals(SavedRecords.MANIFEST) ? saved() : Optional.empty();
    disk.rename(from, to);
    before.ifPresent(old -> saved().ifPresent(now -> check(old, now)));
  }

  private Optional<SavedRecords> saved() {
    try {
      return Optional.of(SavedRecords.in(faultless));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private void check(SavedRecords before, SavedRecords after) {
    List<SavedFile> removed = without(before, after);
    SimulatedProcess process = machine.process();
    // What rot has taken, the node has not deleted.
    if (removed.isEmpty() || process == null || !process.hasOpened() || machine.disk().holdsRot()) {
      return;
    }
    long self = process.ids().get(lane);
    List<Bounds> ranges =
        machine.replicasIn(lane).values().stream()
            .filter(view -> view.group() != Groups.DIRECTORY && view.voters().contains(self))
            .map(ReplicaView::bounds)
            .filter(Objects::nonNull)
            .toList();
    try {
      Map<Position, Long> gone = stampsIn(removed);
      gone.values().removeIf(stamp -> stamp <= after.forgottenThroughMs());
      gone.keySet().removeIf(key -> ranges.stream().noneMatch(range -> range.contains(key)));
      dropKept(gone, without(after, before));
      dropKept(gone, after.files());
      if (!gone.isEmpty()) {
        throw new Violation(
            "records",
            "%s has deleted %d unexpired records of ranges in which it votes"
                .formatted(machine.name(), gone.size()));
      }
    } catch (IOException _) {
      // A fault has deleted or swapped one of the files.
    }
  }

  private void dropKept(Map<Position, Long> gone, List<SavedFile> files) throws IOException {
    if (!gone.isEmpty()) {
      Map<Position, Long> kept = stampsIn(files);
      gone.entrySet()
          .removeIf(each -> kept.getOrDefault(each.getKey(), Long.MIN_VALUE) >= each.getValue());
    }
  }

  private Map<Position, Long> stampsIn(List<SavedFile> files) throws IOException {
    Map<Position, Long> stamps = new HashMap<>();
    for (SavedFile file : files) {
      file.stamps(faultless).forEach((key, stamp) -> stamps.merge(key, stamp, Math::max));
    }
    return stamps;
  }

  private static List<SavedFile> without(SavedRecords some, SavedRecords others) {
    Set<String> names = others.files().stream().map(SavedFile::name).collect(Collectors.toSet());
    return some.files().stream().filter(file -> !names.contains(file.name())).toList();
  }

  @Override
  public File open(String name) throws IOException {
    return disk.open(name);
  }

  @Override
  public List<String> list() throws IOException {
    return disk.list();
  }

  @Override
  public void delete(String name) throws IOException {
    disk.delete(name);
  }

  @Override
  public void syncNames() throws IOException {
    disk.syncNames();
  }

  @Override
  public long freeBytes() throws IOException {
    return disk.freeBytes();
  }

  @Override
  public int sectorBytes() {
    return disk.sectorBytes();
  }
}
