package io.tallyhall.cluster.membership;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminReply.Done;
import io.tallyhall.cluster.admin.AdminReply.Failed;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.net.Retry;
import io.tallyhall.cluster.routes.ClusterKind;
import io.tallyhall.platform.Timers;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries out an operator's {@link AdminRequest.Init}. The order lasts only as long as the call.
 */
public final class InitCommand {
  private static final Retry.Policy ATTEMPTS = Retry.Policy.every(100).within(2_000);
  private static final int MAX_AT_ONCE = 16;

  private final Timers timers;
  private final NodeFile file;
  private final JoinService joining;
  private final BooleanSupplier mayBecomeSingle;
  private final Supplier<@Nullable String> objectionToFolder;
  private int underWay;

  public InitCommand(
      Timers timers,
      NodeFile file,
      JoinService joining,
      BooleanSupplier mayBecomeSingle,
      Supplier<@Nullable String> objectionToFolder) {
    this.timers = timers;
    this.file = file;
    this.joining = joining;
    this.mayBecomeSingle = mayBecomeSingle;
    this.objectionToFolder = objectionToFolder;
  }

  public void run(AdminRequest.Init init, Consumer<AdminReply> caller) {
    if (underWay >= MAX_AT_ONCE) {
      caller.accept(new Failed(Status.BUSY, MAX_AT_ONCE + " calls of init are under way here"));
      return;
    }
    underWay++;
    Consumer<AdminReply> reply =
        answer -> {
          underWay--;
          caller.accept(answer);
        };
    Retry.run(
        timers,
        ATTEMPTS,
        retry -> {
          AdminReply answer = init.existing() ? adoptFolder() : found(init);
          if (answer == null) {
            retry.again();
          } else {
            reply.accept(answer);
          }
        },
        () -> reply.accept(new Failed(Status.UNKNOWN, "this node waits for " + awaited())));
  }

  private String awaited() {
    JoinResponse joined = file.content().admission();
    if (joined == null) {
      return joining.orderWaitsFor();
    }
    return joined.foundingRanges() > 0 ? "every founder to start" : "its disk";
  }

  /** Null while it is under way. */
  private @Nullable AdminReply found(AdminRequest.Init init) {
    ClusterKind wanted = init.kind();
    JoinResponse joined = file.content().admission();
    if (joined == null && wanted == ClusterKind.SINGLE && joining.hasOtherSeeds()) {
      return conflict("a single cluster has one node, and this one's seeds name others");
    } else if (joined == null) {
      joining.orderFounding(wanted, init.forRestore() ? Purpose.RESTORE : Purpose.USE);
      return null;
    } else if (init.forRestore()) {
      return acceptForRestore(joined);
    } else if (mayBecomeSingle.getAsBoolean()) {
      return conflict("this node has a cluster of an earlier release; see `init --existing`");
    } else if ((joined.kind() == ClusterKind.SINGLE) != (wanted == ClusterKind.SINGLE)) {
      return conflict("this node is in a cluster for life, and that is not " + name(wanted));
    }
    return joined.foundingRanges() > 0 ? null : done(wanted);
  }

  private @Nullable AdminReply acceptForRestore(JoinResponse joined) {
    if (joined.purpose() == null || joined.purpose() == Purpose.USE) {
      return conflict(
          "nothing was changed: this cluster has been open to callers since it was founded. A restore founds its own, so start the nodes on empty folders and do not run `init`");
    }
    return joined.foundingRanges() > 0 ? null : done(requireNonNull(joined.kind()));
  }

  private @Nullable AdminReply adoptFolder() {
    if (file.content().kind() == ClusterKind.SINGLE) {
      return done(ClusterKind.SINGLE);
    } else if (file.content().admission() == null) {
      return conflict("this node's folder holds no cluster");
    } else if (!mayBecomeSingle.getAsBoolean()) {
      return conflict(
          "this node knows that its cluster has had more nodes, or has moved on without this disk");
    }
    String objection = objectionToFolder.get();
    if (objection != null) {
      return conflict(objection);
    }
    file.saveKind(ClusterKind.SINGLE);
    return null;
  }

  private AdminReply done(ClusterKind kind) {
    return new Done("%s is in a %s cluster".formatted(file.content().self().name(), name(kind)));
  }

  private static String name(ClusterKind kind) {
    return kind.name().toLowerCase(Locale.ROOT);
  }

  private static AdminReply conflict(String why) {
    return new Failed(Status.CONFLICT, why);
  }
}
