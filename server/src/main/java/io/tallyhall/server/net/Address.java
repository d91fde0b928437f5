package io.tallyhall.server.net;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;

/** A host and port, written {@code host:port}, with an IPv6 host in brackets. */
public record Address(String host, int port) {
  public static Address parse(String text) {
    try {
      URI uri = new URI("tcp://" + text).parseServerAuthority();
      if (text.equals(uri.getHost() + ":" + uri.getPort())
          && uri.getPort() > 0
          && uri.getPort() < 65_536) {
        return new Address(uri.getHost(), uri.getPort());
      }
    } catch (URISyntaxException e) {
      throw malformed(text);
    }
    throw malformed(text);
  }

  /** May block on a name look-up. */
  public InetSocketAddress resolve() throws UnknownHostException {
    return new InetSocketAddress(InetAddress.getByName(host), port);
  }

  /** Whether the host is spelled as loopback. No name is looked up, since the answer may change. */
  public static boolean isLoopback(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    return literal == null ? host.equalsIgnoreCase("localhost") : literal.isLoopbackAddress();
  }

  public static boolean isWildcard(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    return literal != null && literal.isAnyLocalAddress();
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }

  private static IllegalArgumentException malformed(String text) {
    return new IllegalArgumentException(text + " must be HOST:PORT, with a port from 1 to 65535");
  }
}
