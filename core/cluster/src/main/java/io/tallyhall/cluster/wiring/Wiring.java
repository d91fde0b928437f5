package io.tallyhall.cluster.wiring;

import io.tallyhall.cluster.clock.MajorityClock;
import io.tallyhall.cluster.directory.DirectoryClient;
import io.tallyhall.cluster.directory.Settings;
import io.tallyhall.cluster.directory.SettingsCopy;
import io.tallyhall.cluster.messaging.RangeMessageRouter;
import io.tallyhall.cluster.messaging.RouteFinder;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.Millis;
import io.tallyhall.cluster.net.PeerTransport;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.cluster.routes.RouteCache;
import io.tallyhall.platform.Environment;

/** A node's means of reaching and knowing the rest of the cluster. None needs the replica host. */
public record Wiring(
    Environment environment,
    AddressBook book,
    PeerTransport links,
    RpcEndpoint calls,
    MajorityClock clock,
    LocalReplicas replicas,
    RouteCache routes,
    DirectoryClient directory,
    RouteFinder finder,
    RangeMessageRouter messenger,
    SettingsCopy settings) {

  public static Wiring connect(Environment environment, Member self, Settings saved) {
    AddressBook book = new AddressBook(environment.clock(), self);
    PeerTransport links = new PeerTransport(environment.network(), book);
    RpcEndpoint calls = new RpcEndpoint(environment, links, book);
    LocalReplicas replicas = new LocalReplicas(self.id());
    RouteCache routes = new RouteCache(environment.clock(), book, replicas);
    DirectoryClient directory = new DirectoryClient(calls, book, routes, replicas, environment);
    RouteFinder finder = new RouteFinder(environment, calls, book, routes, replicas, directory);
    SettingsCopy settings = new SettingsCopy(calls, saved);
    links.format().raiseTo(saved.format());
    settings.watch(changed -> links.format().raiseTo(changed.format()));
    return new Wiring(
        environment,
        book,
        links,
        calls,
        new MajorityClock(environment.clock()),
        replicas,
        routes,
        directory,
        finder,
        new RangeMessageRouter(environment, links, calls, book, routes, finder),
        settings);
  }

  public long self() {
    return book.self().id();
  }

  /** This node's own setting counts at once, before the directory has spread it. */
  public long retentionMs() {
    return Math.max(book.self().retentionMs(), settings.current().retentionMs());
  }

  public String nameOf(long node) {
    return Member.nameOf(book.member(node), node);
  }

  /** On the monotonic clock. */
  public long nowMillis() {
    return Millis.now(environment.clock());
  }

  public void after(long delayMillis, Runnable action) {
    environment.timers().after(delayMillis, action);
  }
}
