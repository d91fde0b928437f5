package io.tallyhall.simulation.world;

import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.storage.records.SavedRecords;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Puts bytes of a node's first lane where others belong, so that their checksums come along. */
final class MisdirectedWrite {
  private static final int MOST_SECTORS = 16;

  private record Place(String file, int offset, int length) {}

  private MisdirectedWrite() {}

  /** Returns the name of the file that it has spoilt, if any. */
  static Optional<String> strike(MemoryDisk disk, SeededRandom random) {
    return random.chance(0.7) ? swapBlock(disk, random) : copySectors(disk, random);
  }

  /** By chance, a block would seldom fall just where another of its length lies. */
  private static Optional<String> swapBlock(MemoryDisk disk, SeededRandom random) {
    List<Place> blocks = blocksOn(disk);
    if (blocks.isEmpty()) {
      return Optional.empty();
    }
    Place target = random.pick(blocks);
    blocks.removeIf(other -> other.length() != target.length() || other.equals(target));
    return blocks.isEmpty() ? Optional.empty() : copy(disk, random.pick(blocks), target);
  }

  private static List<Place> blocksOn(MemoryDisk disk) {
    List<Place> blocks = new ArrayList<>();
    try {
      for (SavedRecords.SavedFile file : SavedRecords.in(disk).files()) {
        // Only a sound file's index can be followed.
        file.stamps(disk);
        file.blocks(disk)
            .forEach(block -> blocks.add(new Place(file.name(), block.offset(), block.length())));
      }
    } catch (IOException _) {
      // An earlier fault has spoilt the rest.
    }
    return blocks;
  }

  /** From the start of one file to that of another, which may replace a small one whole. */
  private static Optional<String> copySectors(MemoryDisk disk, SeededRandom random) {
    List<String> names = disk.list().stream().filter(name -> !name.contains("/")).toList();
    if (names.isEmpty()) {
      return Optional.empty();
    }
    String from = random.pick(names);
    String to = random.pick(names);
    int most = disk.sectorBytes() * (int) random.between(1, MOST_SECTORS);
    int length = Math.min(most, Math.min(disk.size(from), disk.size(to)));
    return copy(disk, new Place(from, 0, length), new Place(to, 0, length));
  }

  private static Optional<String> copy(MemoryDisk disk, Place from, Place to) {
    boolean differs =
        disk.misdirect(from.file(), from.offset(), to.file(), to.offset(), to.length());
    return differs ? Optional.of(to.file()) : Optional.empty();
  }
}
