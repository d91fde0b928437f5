package io.tallyhall.cluster.identity;

import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminCaller;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.admin.AdminRequest.FromCaller;
import io.tallyhall.cluster.admin.VouchTickets;
import io.tallyhall.cluster.identity.RollCall.Answer;
import io.tallyhall.cluster.identity.RollCall.Question;
import io.tallyhall.cluster.membership.NodeFile;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.LifeOrder;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.PeerTransport;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.platform.Disk;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.KnownLives.Known;
import io.tallyhall.platform.Life;
import io.tallyhall.replication.host.ReplicaHost;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Assembles this package for one node, and answers peers and operators about its identity. */
public final class Identity {
  private static final long SETTLE_MILLIS = 250;

  private final Environment environment;
  private final AddressBook book;
  private final PlaceClaims claims;
  private final OwnLife life;
  private final CopyCheck copyCheck;
  private final PeerMoves peerMoves;
  private final Succession succession;
  private final StayingVoters staying;
  private final WaitingMoves waitingMoves;
  private final VouchTickets tickets;

  /** A node that stays out can call nobody, so its tickets go by the instant of its start. */
  private final List<Long> thisRun;

  /** Blocks to read the folder. */
  public Identity(
      Environment environment,
      AddressBook book,
      PeerTransport transport,
      RpcEndpoint rpc,
      LocalReplicas replicas,
      NodeFile file,
      Disk nodeFolder,
      PlaceClaims claims,
      List<String> seeds)
      throws IOException {
    this.environment = environment;
    this.book = book;
    this.claims = claims;
    var timers = environment.timers();
    tickets = new VouchTickets(environment.clock());
    thisRun = List.of(environment.clock().nanos() + environment.clock().wallMillis());
    waitingMoves = new WaitingMoves(timers, book);
    life = new OwnLife(environment.clock(), book, transport.format());
    var rollCall = new RollCall(book, rpc);
    var mark = new CopyMark(environment, nodeFolder, file);
    staying = new StayingVoters(timers, book, rpc, rollCall, replicas, file);
    copyCheck =
        new CopyCheck(
            timers, book, transport, rollCall, file, mark, life, replicas, staying, claims, seeds);
    succession = new Succession(timers, book, rpc, replicas, file, copyCheck);
    peerMoves = new PeerMoves(timers, book, rollCall, file, replicas, copyCheck);
    book.greetAlwaysWhile(() -> copyCheck.move() != null);
    book.listenToMoves(peerMoves::claimed, peerMoves::reported);
    rollCall.serve(this::answer);
  }

  /**
   * Begins or resumes this node's life. Call it before the first frame.
   *
   * @param beforeALifeEnds lets go of all that must not pass into this process's next life
   */
  public LifeOrder begin(ReplicaHost host, LocalReplicas replicas, Runnable beforeALifeEnds) {
    life.begin(host, beforeALifeEnds);
    return new LifeOrder(
        book.selfId(), environment.random(), host.lives(), replicas::peers, this::outrankedBy);
  }

  /** If the node has moved, takes its original for gone, even if no other node has stayed. */
  public void vouchForMove() {
    copyCheck.vouch();
  }

  /** Lets the transport into the cluster, once this node has its place. */
  public void enter(long cluster) {
    copyCheck.enter(cluster);
  }

  /** Ends a move once the node is ready, and looks for the folders that it has left behind. */
  public void watch(BooleanSupplier isReady) {
    succession.start(isReady);
    environment
        .timers()
        .every(
            SETTLE_MILLIS,
            () -> {
              shareClaim();
              if (isReady.getAsBoolean()) {
                copyCheck.settle();
              }
            });
  }

  public boolean isMember() {
    return copyCheck.counts();
  }

  /**
   * Answers for a node that waits for its place, and takes a vouch for that.
   *
   * @param serve serves the request as usual, with that reply
   */
  public void intercept(
      AdminRequest request, Consumer<AdminReply> reply, Consumer<Consumer<AdminReply>> serve) {
    AdminRequest asked = request instanceof FromCaller from ? from.change() : request;
    AdminCaller caller = request instanceof FromCaller from ? from.caller() : AdminCaller.LOCAL;
    PlaceClaims.Claim claim = claimOfTheNode();
    String doubt = claim == null ? null : claim.doubt();
    if (claim != null
        && asked instanceof AdminRequest.Vouch vouch
        && book.self().name().equals(vouch.node())) {
      tickets.confirm(thisRun, caller, reply, () -> reply.accept(vouchForPlace()));
    } else if (doubt == null) {
      serve.accept(reply);
    } else {
      reply.accept(new AdminReply.Failed(Status.BUSY, doubt));
    }
  }

  /** Adds that a node which seems down has started elsewhere. */
  public AdminReply.Health explain(AdminReply.Health health) {
    return health.withEachUnavailable(waitingMoves::explain);
  }

  private PlaceClaims.@Nullable Claim claimOfTheNode() {
    shareClaim();
    return claims.ofTheNode();
  }

  private void shareClaim() {
    int lane = book.self().lane();
    if (claims.takeVouch(lane) && copyCheck.objectionToVouch() == null) {
      copyCheck.vouch();
    }
    claims.noteWordOfTheOther(lane, copyCheck.hasWordOfTheOther());
    claims.noteOneThatStayed(lane, copyCheck.hearsOneThatStayed());
    claims.put(
        lane,
        copyCheck.seeksItsPlace()
            ? new PlaceClaims.Claim(copyCheck.doubt(), copyCheck.objectionToVouch())
            : null);
  }

  /** It goes no further, since the replicas here must still ask what the other has promised. */
  private AdminReply vouchForPlace() {
    PlaceClaims.Claim claim = claimOfTheNode();
    String objection = claim == null ? copyCheck.objectionToVouch() : claim.objection();
    if (objection != null) {
      return new AdminReply.Failed(Status.CONFLICT, objection);
    }
    claims.vouch();
    shareClaim();
    String done = book.self().name() + " no longer waits for the node at its other address";
    return new AdminReply.Vouched(done, List.of(), List.of());
  }

  /**
   * A folder from a trial recalls later lives too, which must not stop a node that counts. But
   * beside such a folder, the real nodes would elect a leader.
   */
  private void outrankedBy(Known told, long teller) {
    Life later = told.life();
    if (told.recalled() && life.counts() && !life.isShunnedBy(teller)) {
      return;
    }
    if (later.place() == book.self().place()) {
      life.overtake(later);
    } else {
      copyCheck.displacedTo(later.place());
    }
  }

  private Answer answer(Question question) {
    Member asker = question.asker();
    Member holder = question.holder();
    Member known = book.member(asker.id());
    boolean fromAMember = known != null && known.peer().equals(asker.peer());
    if (holder != null && fromAMember && holder.supersedes(book.self())) {
      copyCheck.displacedBy(holder);
    }
    boolean asksAboutItself = question.ids().equals(List.of(asker.id()));
    if (asksAboutItself) {
      waitingMoves.calledBy(asker);
    }
    return new Answer(
        copyCheck.cluster(),
        book.self(),
        copyCheck.standing(),
        book.members(question.ids()),
        copyCheck.move(),
        asksAboutItself ? staying.groupsOf(asker.id()) : List.of(),
        peerMoves.hearsRivalOf(asker),
        copyCheck.adoptions());
  }
}
