package io.tallyhall.platform.fake;

import io.tallyhall.platform.Disk;
import io.tallyhall.platform.LaneFolders;
import java.io.IOException;
import java.util.List;

/** A node's folders on one flat disk, where a file's name is its path. */
public record FlatLaneFolders(Disk disk) implements LaneFolders {
  @Override
  public int count() throws IOException {
    return 1
        + disk.list().stream()
            .filter(name -> name.contains("/"))
            .mapToInt(name -> Integer.parseInt(name, name.indexOf('-') + 1, name.indexOf('/'), 10))
            .max()
            .orElse(0);
  }

  @Override
  public Disk of(int lane) {
    return new Folder(disk, lane == 0 ? "" : LaneFolders.nameOf(lane) + "/");
  }

  private record Folder(Disk disk, String path) implements Disk {
    @Override
    public Disk.File open(String name) throws IOException {
      return disk.open(path + name);
    }

    @Override
    public List<String> list() throws IOException {
      return disk.list().stream()
          .filter(name -> name.startsWith(path))
          .map(name -> name.substring(path.length()))
          .filter(name -> !name.contains("/"))
          .toList();
    }

    @Override
    public void rename(String from, String to) throws IOException {
      disk.rename(path + from, path + to);
    }

    @Override
    public void delete(String name) throws IOException {
      disk.delete(path + name);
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
}
