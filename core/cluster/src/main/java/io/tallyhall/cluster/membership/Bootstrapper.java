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
 * seed has said that it is empty too, and tells nobody before the plan is durable. The other seeds
 * keep copies, so that the founding can end without the first seed's disk.
 */
final class Bootstrapper {
  private static final Logger LOG = LoggerFactory.getLogger(Bootstrapper.class);
  private static final String FILE = "charter";
  private static final long APPLICATION_LIFE_MILLIS = 10_000;

  /** A lone seed has no other to ask, so it first listens for an old cluster's heartbeats. */
  private static final long LONE_SEED_WAIT_MILLIS = 1_500;

  /** For another seed to take its copy. One that has fallen silent must not stop the founding. */
  private static final long COPY_WAIT_MILLIS = 10_000;

  private record Applicant(Member member, long appliedMillis) {}

  private final Environment environment;
  private final BootstrapSettings bootstrap;
  private final LinkedHashMap<String, Applicant> applicants = new LinkedHashMap<>();
  private final Set<String> emptySeeds = new HashSet<>();
  private final Sightings sightings;
  private final long notBeforeMillis;
  private final long self;
  private long withheldUntilMillis = Long.MIN_VALUE;
  private boolean writing;
  private @Nullable BootstrapPlan plan;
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
    this.self = own.self().id();
    this.notBeforeMillis = now() + (bootstrap.seeds().size() == 1 ? LONE_SEED_WAIT_MILLIS : 0);
    try {
      for (byte[] piece : PieceFile.read(environment.disk(), FILE).orElse(List.of())) {
        BootstrapPlan found = RecordJson.read(piece, BootstrapPlan.class);
        JoinResponse joined = own.admission();
        if (found.includes(self) && (joined == null || joined.cluster() == found.cluster())) {
          plan = found;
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

  /** Whether no other seed may have the plan yet. One that admits this node has it. */
  boolean awaitsACopy() {
    return now() < withheldUntilMillis;
  }

  @Nullable BootstrapPlan planForSeeds() {
    return plan != null && plan.differsByFounder() ? plan : null;
  }

  void keepCopy(BootstrapPlan copy) {
    if (!hasFounded()) {
      keep(copy, () -> {});
    }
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

  void apply(Member applicant, Member profile) {
    long now = now();
    applicants.remove(applicant.name());
    applicants.put(applicant.name(), new Applicant(applicant, now));
    while (now - requireNonNull(applicants.firstEntry()).getValue().appliedMillis()
        > APPLICATION_LIFE_MILLIS) {
      applicants.pollFirstEntry();
    }
    Applicant own = applicants.get(profile.name());
    if (bootstrap.founders() > 0
        && applicants.size() >= bootstrap.founders()
        && own != null
        && own.member().equals(profile)
        && emptySeeds.containsAll(bootstrap.seeds())
        && now >= notBeforeMillis
        && !sightings.forbidFounding()) {
      found();
    }
  }

  private void found() {
    List<Member> founders = applicants.values().stream().map(Applicant::member).toList();
    BootstrapPlan drawn = BootstrapPlan.draw(founders, bootstrap, environment.random());
    keep(
        drawn,
        () -> {
          if (drawn.differsByFounder() && bootstrap.seeds().size() > 1) {
            withheldUntilMillis = now() + COPY_WAIT_MILLIS;
          }
          LOG.info("Founded a cluster of {} nodes", founders.size());
        });
  }

  /** A seed that is no founder, as the first one after it has lost its disk, saves nothing. */
  private void keep(BootstrapPlan kept, Runnable done) {
    writing = true;
    environment
        .workers()
        .submit(
            Workers.Lane.FLUSH,
            () -> {
              if (kept.includes(self)) {
                PieceFile.write(environment.disk(), FILE, RecordJson.write(kept));
              }
              return kept.responses();
            },
            written -> {
              plan = kept;
              responses = written;
              applicants.clear();
              done.run();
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
