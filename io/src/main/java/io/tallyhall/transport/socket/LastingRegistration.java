package io.tallyhall.transport.socket;

import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoOps;

/**
 * Keeps a socket in epoll while it waits for nothing, as when its other side has ended during a
 * pause in reading. Netty 4.2.21 takes such a socket out, and then fails to put it back.
 */
final class LastingRegistration implements IoRegistration {
  private final IoRegistration registration;
  private boolean isInEpoll;

  LastingRegistration(IoRegistration registration) {
    this.registration = registration;
  }

  @Override
  public long submit(IoOps ops) {
    boolean waitsForNothing = ops.equals(EpollIoOps.NONE);
    isInEpoll |= !waitsForNothing;
    // Epoll always reports errors and hang-ups. On edges, it reports each only once.
    return registration.submit(waitsForNothing && isInEpoll ? EpollIoOps.EPOLLET : ops);
  }

  @Override
  @SuppressWarnings("TypeParameterUnusedInFormals") // Netty's signature.
  public <T> T attachment() {
    return registration.attachment();
  }

  @Override
  public boolean isValid() {
    return registration.isValid();
  }

  @Override
  public boolean cancel() {
    return registration.cancel();
  }
}
