package io.tallyhall.cluster.identity;

import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminCaller;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.admin.AdminRequest.FromCaller;
import io.tallyhall.cluster.admin.VouchTickets;
import io.tallyhall.cluster.identity.RollCall.Answer;
import io.tallyhall.cluster.identity.RollCall.Question;
import io.tallyhall.cluster.identity.RollCall.Standing;
import io.tallyhall.cluster.membership.NodeFile;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.PeerTransport;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Timers;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each identity at one address: this node's own ({@link CopyCheck}, {@link Succession}) and
 * the others' ({@link AddressClaims}). Every move that is accepted has a higher revision than the
 * one before.
 */
public final class IdentityGuard {
  private static final Logger LOG = LoggerFactory.getLogger(IdentityGuard.class);
  private static final long SETTLE_MILLIS = 250;

  private final Timers timers;
  private final AddressBook book;
  private final NodeFile file;
  private final CopyCheck copyCheck;
  private final AddressClaims claims;
  private final Succession succession;
  private final SettledVoters settledVoters;
  private final WaitingMoves waitingMoves;
  private final VouchTickets tickets;

  /** A node that stays out can call nobody, so its tickets go by the instant of its start. */
  private final List<Long> thisRun;

  /** Blocks to read the folder. */
  public IdentityGuard(
      Environment environment,
      AddressBook book,
      PeerTransport transport,
      RpcEndpoint rpc,
      LocalReplicas replicas,
      NodeFile file,
      List<String> seeds)
      throws IOException {
    this.timers = environment.timers();
    this.book = book;
    this.file = file;
    tickets = new VouchTickets(environment.clock());
    thisRun = List.of(environment.clock().nanos() + environment.clock().wallMillis());
    waitingMoves = new WaitingMoves(timers, book);
    RollCall rollCall = new RollCall(timers, book, rpc);
    settledVoters = new SettledVoters(timers, book, rpc, rollCall, replicas, file);
    copyCheck =
        new CopyCheck(environment, book, transport, rollCall, file, replicas, settledVoters, seeds);
    succession = new Succession(timers, book, rpc, replicas, file, copyCheck);
    claims =
        new AddressClaims(
            timers,
            book,
            rpc,
            rollCall,
            file,
            copyCheck,
            settledVoters,
            replicas::peers,
            this::followOn);
    book.greetAlwaysWhile(() -> file.content().hasMoved());
    book.listenToMoves(claims::claimed, claims::reported);
    rollCall.serve(this::answer);
  }

  /** As a {@code vouch} for this node's move, if it has moved. */
  public void vouchForMove() {
    if (file.content().hasMoved()) {
      copyCheck.vouch();
    }
  }

  /** Lets the transport into the cluster, once this node cannot be shown to be a copy. */
  public void enter(long cluster) {
    copyCheck.enter(cluster);
  }

  /** Ends a move once the node is ready, and looks for the folders that it has left behind. */
  public void watch(BooleanSupplier isReady) {
    succession.start(isReady);
    timers.every(
        SETTLE_MILLIS,
        () -> {
          if (!file.content().holdsItsPlace() && isReady.getAsBoolean()) {
            copyCheck.settle();
          }
        });
  }

  public boolean isMember() {
    return copyCheck.standing() == Standing.MEMBER;
  }

  public void connectionRefused(String address) {
    claims.connectionRefused(address);
  }

  /**
   * Notes a vouch for this node, and answers for a node that stays out until it gets one.
   *
   * @param serve serves the request as usual, with that reply
   */
  public void intercept(
      AdminRequest request, Consumer<AdminReply> reply, Consumer<Consumer<AdminReply>> serve) {
    AdminRequest asked = request instanceof FromCaller from ? from.change() : request;
    AdminCaller caller = request instanceof FromCaller from ? from.caller() : AdminCaller.LOCAL;
    String doubt = copyCheck.doubt();
    String name = book.self().name();
    if (!(asked instanceof AdminRequest.Vouch vouch && name.equals(vouch.node()))) {
      if (doubt == null) {
        serve.accept(reply);
      } else {
        reply.accept(new AdminReply.Failed(Status.BUSY, doubt));
      }
    } else if (isMember() && file.content().displaced() && !copyCheck.isVouchedFor()) {
      tickets.confirm(thisRun, caller, reply, () -> reply.accept(vouchForReturn(name)));
    } else if (copyCheck.standing() == Standing.CHECKING || doubt != null) {
      tickets.confirm(thisRun, caller, reply, () -> reply.accept(endWaitForOriginal(name)));
    } else {
      serve.accept(
          answer -> {
            // Only these answers show that the vouch was no late copy.
            if (!(answer instanceof AdminReply.Failed failed)
                || failed.status() == Status.CONFLICT) {
              vouchForMove();
            }
            reply.accept(answer);
          });
    }
  }

  private AdminReply endWaitForOriginal(String name) {
    vouchForMove();
    String done =
        "%s no longer waits for its original at %s".formatted(name, file.content().home());
    return new AdminReply.Vouched(done, List.of(), List.of());
  }

  /** Adds that a node which seems down has started elsewhere. */
  public AdminReply.Health explain(AdminReply.Health health) {
    return health.withEachUnavailable(waitingMoves::explain);
  }

  /** It goes no further, since the replicas here must still ask what the later run has promised. */
  private AdminReply vouchForReturn(String name) {
    String successor = succession.successorHeardAt();
    if (successor != null) {
      return new AdminReply.Failed(
          Status.CONFLICT,
          "%s has run at %s since this node started. If that one is gone for good, restart this one and vouch again"
              .formatted(name, successor));
    }
    copyCheck.vouch();
    return new AdminReply.Vouched(
        "%s no longer waits for the node that took its place".formatted(name),
        List.of(),
        List.of());
  }

  private Answer answer(Question question) {
    Member holder = question.holder();
    Member asker = book.member(question.asker().id());
    boolean fromAMember = asker != null && asker.peer().equals(question.asker().peer());
    if (holder != null && isRival(holder) && isMember() && fromAMember) {
      faceRival(question.asker(), holder);
    }
    boolean asksAboutItself = question.ids().equals(List.of(question.asker().id()));
    if (asksAboutItself) {
      waitingMoves.calledBy(question.asker());
    }
    return new Answer(
        copyCheck.cluster(),
        book.self(),
        copyCheck.standing(),
        book.members(question.ids()),
        copyCheck.move(),
        asksAboutItself ? settledVoters.groupsOf(question.asker().id()) : List.of());
  }

  private boolean isRival(Member other) {
    return other.id() == book.selfId() && !other.peer().equals(book.self().peer());
  }

  /**
   * The witness has that other run for this identity. If it had this one before, the replicas here
   * do not know what the other has promised. If not, they have yet to ask, and may follow it.
   */
  private void faceRival(Member witness, Member holder) {
    long before = book.revisionWhenFirstHeard(witness.id());
    if (before != 0 && holder.revision() > before) {
      throw new DisplacedException(witness, holder);
    }
    if (holder.supersedes(book.self())) {
      followOn(holder);
    }
  }

  private void followOn(Member holder) {
    file.saveAsDisplaced(holder.revision() + Member.REVISIONS_PER_MOVE, () -> askToReturn(holder));
  }

  private void askToReturn(Member holder) {
    book.revise(file.content().self());
    LOG.error(
        "The node at {} has taken this one's place, which waits until that has stopped and is"
            + " outvoted. If it is gone for good, run `tallyhall vouch {} --url {}`",
        holder.peer(),
        holder.name(),
        book.self().http());
  }
}
