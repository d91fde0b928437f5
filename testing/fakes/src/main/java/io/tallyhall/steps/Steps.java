package io.tallyhall.steps;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.ObjectStreamClass;
import java.io.Serializable;

/**
 * Measures work with no clock, so that every run gives the same number. A step is a call of one of
 * the project's methods, or a jump in one. Loops inside the JDK count only by what they call back.
 */
public final class Steps {
  /** It may capture only serializable values, such as numbers and text. */
  public interface Task extends Runnable, Serializable {}

  /** Each has its own copy of this class, so tests that run at once do not share a count. */
  private static final ThreadLocal<ClassLoader> LOADER =
      ThreadLocal.withInitial(CountingLoader::new);

  private static long taken;

  private Steps() {}

  /** Runs the task on copies of the project's classes that count their steps. */
  public static void counting(Task task) {
    var bytes = new ByteArrayOutputStream();
    try (var out = new ObjectOutputStream(bytes)) {
      out.writeObject(task);
      out.flush();
      try (var in = new CountingCopies(new ByteArrayInputStream(bytes.toByteArray()))) {
        ((Runnable) in.readObject()).run();
      }
    } catch (IOException | ClassNotFoundException e) {
      throw new IllegalArgumentException("the task captures what cannot be copied", e);
    }
  }

  /** Only within {@link #counting}. */
  public static long of(Runnable work) {
    long before = taken;
    work.run();
    if (taken == before) {
      throw new IllegalStateException("steps are counted only within Steps.counting");
    }
    return taken - before;
  }

  /** The counting copies call this. */
  public static void take() {
    taken++;
  }

  private static final class CountingCopies extends ObjectInputStream {
    CountingCopies(InputStream in) throws IOException {
      super(in);
    }

    @Override
    protected Class<?> resolveClass(ObjectStreamClass type) throws ClassNotFoundException {
      return Class.forName(type.getName(), false, LOADER.get());
    }
  }
}
