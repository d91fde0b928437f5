package io.tallyhall.cluster.membership;

import static java.util.Objects.requireNonNull;

import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.RecordJson;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Workers;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.DiskFailures;
import io.tallyhall.storage.PieceFile;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Founds a cluster, on the first seed. It waits until enough empty nodes have applied and every
 * seed has said that it is empty too, and tells nobody before the plan is durable.
 */
final class Bootstrapper {
  private static final Logger LOG = LoggerFactory.getLogger(Bootstrapper.class);
  private static final String FILE = "charter";
  private static final long APPLICATION_LIFE_MILLIS = 10_000;

  /** A lone seed has no other to ask, so it first listens for an old cluster's heartbeats. */
  private static final long LONE_SEED_WAIT_MILLIS = 1_500;

  private record Applicant(Member member, long appliedMillis) {}

  private final Environment environment;
  private final BootstrapSettings bootstrap;
  private final LinkedHashMap<String, Applicant> applicants = new LinkedHashMap<>();
  private final Set<String> emptySeeds = new HashSet<>();
  private final Sightings sightings;
  private final long notBeforeMillis;
  private boolean writing;
  private Map<Long, JoinResponse> responses = Map.of();

  Bootstrapper(
      Environment environment,
      BootstrapSettings bootstrap,
      NodeFile.Content own,
      Sightings sightings)
      throws IOException {
    this.environment = environment;
    this.bootstrap = bootstrap;
    this.sightings = sightings;
    this.notBeforeMillis = now() + (bootstrap.seeds().size() == 1 ? LONE_SEED_WAIT_MILLIS : 0);
    try {
      for (byte[] piece : PieceFile.read(environment.disk(), FILE).orElse(List.of())) {
        BootstrapPlan found = RecordJson.read(piece, BootstrapPlan.class);
        JoinResponse joined = own.admission();
        if (found.ring().stream().anyMatch(founder -> founder.id() == own.self().id())
            && (joined == null || joined.cluster() == found.cluster())) {
          responses = found.responses();
        } else {
          LOG.warn("The bootstrap plan in the file charter is from another folder, and is ignored");
        }
      }
    } catch (DamagedException e) {
      LOG.warn(
          "The bootstrap plan in the file charter is damaged; founders that were not yet told must join like any node");
    }
  }

  @Nullable JoinResponse responseFor(long node) {
    return responses.get(node);
  }

  boolean hasFounded() {
    return !responses.isEmpty() || writing;
  }

  boolean hasFoundedAlone() {
    return responses.size() == 1;
  }

  int applicants() {
    return applicants.size();
  }

  void seedAnswered(String seed, boolean empty) {
    if (empty) {
      emptySeeds.add(seed);
    } else {
      emptySeeds.remove(seed);
    }
  }

  void apply(Member applicant, Member self) {
    long now = now();
    applicants.remove(applicant.name());
    applicants.put(applicant.name(), new Applicant(applicant, now));
    while (now - requireNonNull(applicants.firstEntry()).getValue().appliedMillis()
        > APPLICATION_LIFE_MILLIS) {
      applicants.pollFirstEntry();
    }
    Applicant own = applicants.get(self.name());
    if (bootstrap.founders() > 0
        && applicants.size() >= bootstrap.founders()
        && own != null
        && own.member().equals(self)
        && emptySeeds.containsAll(bootstrap.seeds())
        && now >= notBeforeMillis
        && !sightings.forbidFounding()) {
      found();
    }
  }

  private void found() {
    List<Member> founders = applicants.values().stream().map(Applicant::member).toList();
    BootstrapPlan drawn = BootstrapPlan.draw(founders, bootstrap, environment.random());
    writing = true;
    environment
        .workers()
        .submit(
            Workers.Lane.FLUSH,
            () -> {
              PieceFile.write(environment.disk(), FILE, RecordJson.write(drawn));
              return drawn.responses();
            },
            written -> {
              responses = written;
              applicants.clear();
              LOG.info("Founded a cluster of {} nodes", founders.size());
            },
            failure -> {
              DiskFailures.stopUnlessFull(failure);
              writing = false;
              LOG.warn("Could not save the bootstrap plan: {}", failure.toString());
            });
  }

  private long now() {
    return environment.clock().monotonicMillis();
  }
}
