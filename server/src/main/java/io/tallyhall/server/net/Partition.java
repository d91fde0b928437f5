package io.tallyhall.server.net;

/** For fault tests: whom this node is cut off from. Traffic is lost silently, as on a dead link. */
public final class Partition {
  /** Whom to cut off. */
  public enum From {
    NONE,
    SERVERS,
    CLIENTS,
    ALL
  }

  private volatile From from = From.NONE;

  public void set(From from) {
    this.from = from;
  }

  public boolean cutsServers() {
    From now = from;
    return now == From.SERVERS || now == From.ALL;
  }

  public boolean cutsClients() {
    From now = from;
    return now == From.CLIENTS || now == From.ALL;
  }
}
