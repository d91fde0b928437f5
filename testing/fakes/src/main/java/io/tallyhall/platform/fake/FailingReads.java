package io.tallyhall.platform.fake;

import io.tallyhall.platform.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** A disk whose reads and listings fail as planned, though no byte on it is wrong. */
public record FailingReads(Disk disk, Plan plan) implements Disk {
  /** The name under which a plan is asked about a listing. */
  public static final String FOLDER = ".";

  /** Asked before each read and listing. */
  public interface Plan {
    Plan NONE = (_, _, _) -> false;

    boolean fails(String name, long offset, int length);

    static Plan badByte(String file, long at) {
      return (name, offset, length) -> name.equals(file) && offset <= at && at < offset + length;
    }
  }

  /** What a planned failure throws. */
  public static final class Failure extends IOException {
    Failure(String name) {
      super("a planned failure to read " + name);
    }
  }

  @Override
  public File open(String name) throws IOException {
    return new Handle(name, disk.open(name), plan);
  }

  @Override
  public List<String> list() throws IOException {
    if (plan.fails(FOLDER, 0, 0)) {
      throw new Failure(FOLDER);
    }
    return disk.list();
  }

  @Override
  public void rename(String from, String to) throws IOException {
    disk.rename(from, to);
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

  private record Handle(String name, File file, Plan plan) implements File {
    @Override
    public long size() throws IOException {
      return file.size();
    }

    @Override
    public void read(long offset, ByteBuffer target) throws IOException {
      if (plan.fails(name, offset, target.remaining())) {
        throw new Failure(name);
      }
      file.read(offset, target);
    }

    @Override
    public void write(long offset, ByteBuffer source) throws IOException {
      file.write(offset, source);
    }

    @Override
    public void truncate(long size) throws IOException {
      file.truncate(size);
    }

    @Override
    public void sync() throws IOException {
      file.sync();
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
