package io.tallyhall.server.runtime;

import io.netty.channel.ManualIoEventLoop;
import java.lang.reflect.Field;
import java.util.concurrent.atomic.AtomicReference;

/** The thread that may run a loop. Netty lets it be set only once, so this reaches inside. */
final class LoopOwner {
  private final AtomicReference<Thread> owner;

  @SuppressWarnings("unchecked")
  LoopOwner(ManualIoEventLoop loop) {
    try {
      Field field = ManualIoEventLoop.class.getDeclaredField("owningThread");
      field.setAccessible(true);
      owner = (AtomicReference<Thread>) field.get(loop);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this release of Netty keeps a loop's thread elsewhere", e);
    }
  }

  /** Only while no thread is running the loop. */
  void set(Thread thread) {
    owner.set(thread);
  }
}
