package io.tallyhall.cluster;

import io.tallyhall.cluster.clock.MajorityClock;
import io.tallyhall.cluster.directory.DirectoryClient;
import io.tallyhall.cluster.directory.SettingsTrust;
import io.tallyhall.cluster.directory.SharedSettings;
import io.tallyhall.cluster.directory.SharedSettingsCache;
import io.tallyhall.cluster.load.ResourceMeter;
import io.tallyhall.cluster.messaging.RangeMessageRouter;
import io.tallyhall.cluster.messaging.RouteFinder;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.PeerTransport;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.cluster.routes.RouteCache;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Timers;
import java.util.random.RandomGenerator;

/**
 * Assembles the services that a node has before it joins a cluster. None needs the replica host.
 * Only the assembly in this package reads these fields; every other class is handed what it uses.
 */
final class BaseServices {
  final Environment environment;
  final Timers timers;
  final RandomGenerator random;
  final ResourceMeter resources;
  final AddressBook book;
  final PeerTransport transport;
  final RpcEndpoint rpc;
  final MajorityClock agreedClock;
  final LocalReplicas replicas;
  final RouteCache routes;
  final DirectoryClient directory;
  final RouteFinder finder;
  final SharedSettingsCache settings;
  final SettingsTrust trust;
  final RangeMessageRouter messenger;

  BaseServices(Environment environment, Member self, SharedSettings saved) {
    this.environment = environment;
    timers = environment.timers();
    random = environment.random();
    resources = new ResourceMeter(environment.clock());
    book = new AddressBook(environment.clock(), self);
    transport = new PeerTransport(environment.network(), book);
    rpc = new RpcEndpoint(environment, transport, book);
    agreedClock = new MajorityClock(environment.clock());
    replicas = new LocalReplicas(self.id());
    routes = new RouteCache(environment.clock(), book, replicas);
    directory = new DirectoryClient(rpc, book, routes, replicas, environment);
    finder = new RouteFinder(environment, rpc, book, routes, replicas, directory);
    settings = new SharedSettingsCache(rpc, saved);
    trust = new SettingsTrust(timers, rpc, book, replicas, directory, settings);
    messenger = new RangeMessageRouter(environment, transport, rpc, book, routes, finder);
    transport.format().raiseTo(saved.format());
    settings.watch(changed -> transport.format().raiseTo(changed.format()));
  }
}
