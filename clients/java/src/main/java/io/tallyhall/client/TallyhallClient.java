package io.tallyhall.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.FeedPager;
import io.tallyhall.api.FeedSelection;
import io.tallyhall.api.Field;
import io.tallyhall.api.HistoryPage;
import io.tallyhall.api.HistorySum;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.ListMembers;
import io.tallyhall.api.Omitted;
import io.tallyhall.api.Op;
import io.tallyhall.api.Party;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.PlanList;
import io.tallyhall.api.PlanView;
import io.tallyhall.api.Position;
import io.tallyhall.api.ReadFeed;
import io.tallyhall.api.ReadHistory;
import io.tallyhall.api.ReadPlans;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.ReadWorkspace;
import io.tallyhall.api.RecordKey;
import io.tallyhall.api.Request;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.Status;
import io.tallyhall.api.SubjectKey;
import io.tallyhall.api.UsageWindow;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.api.WorkspaceView;
import io.tallyhall.routing.Resender;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a Tallyhall cluster, for any number of threads. It routes, batches and resends by
 * itself, and fails closed: a call that cannot be decided is never {@code allowed}.
 *
 * <p>Futures complete on the client's one thread, so what is chained to them must not block.
 */
public final class TallyhallClient implements AutoCloseable {
  /** How long a charge or reservation in doubt is resent finish-only, after its timeout. */
  private static final long MAX_FINISH_MS = 2_000;

  /** Work done while budget is held. */
  public interface Work<T, E extends Exception> {
    T run(Reservation reservation) throws E;
  }

  final ClientThread thread;
  final OpenScopes scopes;
  final ScopeClock clock;
  final @Nullable CallTracer tracer;
  private final @Nullable Spool spool;
  private final long timeoutMs;
  private final int maxCalls;
  private final Semaphore room;
  private volatile boolean closed;

  /** Connects only when the first call is made. */
  public TallyhallClient(ClientSettings settings) {
    this(settings, ScopeClock.REAL);
  }

  TallyhallClient(ClientSettings settings, ScopeClock clock) {
    this.clock = clock;
    this.tracer = settings.tracer();
    this.spool =
        settings.unchecked() == null
            ? null
            : new Spool(settings.unchecked(), this::decideUndated, this::logError);
    // The second half is for extensions and settlements, which new calls must not crowd out.
    int allCalls = (int) Math.min(Integer.MAX_VALUE, 2L * settings.maxCalls());
    this.thread = new ClientThread(settings, allCalls);
    this.timeoutMs = settings.timeout().toMillis();
    // Enough for a reserve, two final reports and a record after them.
    this.scopes = new OpenScopes(thread, MAX_FINISH_MS + 4 * timeoutMs);
    this.maxCalls = settings.maxCalls();
    this.room = new Semaphore(maxCalls);
    if (spool != null) {
      spool.start();
    }
  }

  /** A client with default settings, given {@code host:port} of some nodes' binary ports. */
  public static TallyhallClient connect(String... seeds) {
    return new TallyhallClient(ClientSettings.of(List.of(seeds)));
  }

  /** A key that nobody has used. */
  public static String newKey() {
    return UUID.randomUUID().toString();
  }

  /** A new key that lies with the party's counters, which saves its requests a step. */
  public static String newKey(Party party) {
    return SubjectKey.of(party, newKey());
  }

  /** Charges a subject or member, and with it the workspace, under a new key. */
  public Decision charge(String workspace, Party party, Amounts amounts) {
    return decide(Request.Decide.charge(workspace, newKey(party), amounts).by(party));
  }

  /** Charges under a new key. */
  public Decision charge(String workspace, Amounts amounts) {
    return charge(workspace, newKey(), amounts);
  }

  /** Charges at most once for this key, however often it is called. */
  public Decision charge(String workspace, String key, Amounts amounts) {
    return decide(Request.Decide.charge(workspace, key, amounts));
  }

  public CompletableFuture<Decision> chargeAsync(String workspace, Amounts amounts) {
    return decideAsync(Request.Decide.charge(workspace, newKey(), amounts));
  }

  /** Bills work that is already done, once for this key. What does not fit is overage. */
  public Decision record(String workspace, String key, Amounts amounts) {
    return decide(Request.Decide.record(workspace, key, amounts));
  }

  /** Refunds a billed key once: these amounts, or with {@link Amounts#NONE} all its work. */
  public Decision refund(String workspace, String key, Amounts amounts) {
    return decide(Request.Decide.refund(workspace, key, amounts));
  }

  /**
   * Gives a hold's total work so far, on every reserved meter, and extends the hold by {@code ttl}.
   * If the hold then expires, the highest totals are billed.
   */
  public Decision report(String workspace, String key, Amounts totals, Duration ttl) {
    return decide(Request.Decide.report(workspace, key, totals, ttl.toMillis()));
  }

  /** Bills whatever of these totals is not yet billed, and ends the hold if it is open. */
  public Decision finalReport(String workspace, String key, Amounts totals) {
    return decide(Request.Decide.finalReport(workspace, key, totals));
  }

  /**
   * Any decision call. A charge or reservation still in doubt at the timeout is resent finish-only,
   * so it ends as its true decision or as {@code voided}, unless the cluster stays out of reach.
   */
  public Decision decide(Request.Decide request) {
    return await(() -> decideAsync(request));
  }

  public CompletableFuture<Decision> decideAsync(Request.Decide request) {
    return HoldCalls.traced(tracer, request, call -> decideAsync(call, this::submit));
  }

  /** {@link #decide}, then a read of the usage of the workspace and of the request's party. */
  public Decision decideWithUsage(Request.Decide request) {
    return await(() -> decideWithUsageAsync(request));
  }

  public CompletableFuture<Decision> decideWithUsageAsync(Request.Decide request) {
    return decideAsync(request).thenCompose(decision -> addUsage(request, decision, timeoutMs));
  }

  /** {@link #withReservation(Request.Decide, Work)} under a new key. */
  public <T, E extends Exception> T withReservation(
      String workspace, Amounts amounts, Duration ttl, Work<T, E> work) throws E {
    return withReservation(
        Request.Decide.reserve(workspace, newKey(), amounts, ttl.toMillis()), work);
  }

  /**
   * Reserves, runs the work, and settles as {@link Reservation} describes. Of several calls with
   * one key, only one runs its work. The request must have no owner.
   *
   * @throws RefusedException without running the work, unless the hold is open; or after it, if the
   *     work could not be billed
   */
  public <T, E extends Exception> T withReservation(Request.Decide reserve, Work<T, E> work)
      throws E {
    checkMayBlock();
    return Reservation.run(this, keep(reserve, false), work);
  }

  /**
   * The same for work that ends later. It is started on the client's thread. Cancelling the result
   * does not stop work that has started, which keeps its hold and is billed when it ends.
   */
  public <T> CompletableFuture<T> withReservationAsync(
      Request.Decide reserve, Function<Reservation, CompletionStage<T>> work) {
    return Reservation.runAsync(this, keep(reserve, false), work);
  }

  /** {@link #withReservation}, with reads for {@link Reservation#usage}. */
  public <T, E extends Exception> T withReservationAndUsage(Request.Decide reserve, Work<T, E> work)
      throws E {
    checkMayBlock();
    return Reservation.run(this, keep(reserve, true), work);
  }

  public <T> CompletableFuture<T> withReservationAndUsageAsync(
      Request.Decide reserve, Function<Reservation, CompletionStage<T>> work) {
    return Reservation.runAsync(this, keep(reserve, true), work);
  }

  /** {@link #withStreamReservation(Request.Decide, Work)} under a new key. */
  public <T, E extends Exception> T withStreamReservation(
      String workspace, Amounts amounts, Duration ttl, Work<T, E> work) throws E {
    return withReservation(workspace, amounts, ttl, hold -> work.run(hold.countingFromZero()));
  }

  /** A reservation that counts from zero: it bills only what {@link Reservation#use} adds up. */
  public <T, E extends Exception> T withStreamReservation(Request.Decide reserve, Work<T, E> work)
      throws E {
    return withReservation(reserve, hold -> work.run(hold.countingFromZero()));
  }

  public <T> CompletableFuture<T> withStreamReservationAsync(
      Request.Decide reserve, Function<Reservation, CompletionStage<T>> work) {
    return withReservationAsync(reserve, work.compose(Reservation::countingFromZero));
  }

  /** {@link #withStreamReservation}, with reads for {@link Reservation#usage}. */
  public <T, E extends Exception> T withStreamReservationAndUsage(
      Request.Decide reserve, Work<T, E> work) throws E {
    return withReservationAndUsage(reserve, hold -> work.run(hold.countingFromZero()));
  }

  public <T> CompletableFuture<T> withStreamReservationAndUsageAsync(
      Request.Decide reserve, Function<Reservation, CompletionStage<T>> work) {
    return withReservationAndUsageAsync(reserve, work.compose(Reservation::countingFromZero));
  }

  public <T, E extends Exception> T withReservation(ScopeTerms terms, Work<T, E> work) throws E {
    checkMayBlock();
    return Reservation.run(this, keep(terms.reserve(), terms), work);
  }

  public <T> CompletableFuture<T> withReservationAsync(
      ScopeTerms terms, Function<Reservation, CompletionStage<T>> work) {
    return Reservation.runAsync(this, keep(terms.reserve(), terms), work);
  }

  public <T, E extends Exception> T withStreamReservation(ScopeTerms terms, Work<T, E> work)
      throws E {
    return withReservation(terms, hold -> work.run(hold.countingFromZero()));
  }

  public <T> CompletableFuture<T> withStreamReservationAsync(
      ScopeTerms terms, Function<Reservation, CompletionStage<T>> work) {
    return withReservationAsync(terms, work.compose(Reservation::countingFromZero));
  }

  /**
   * Bills what a spool was given, once however often it is called. Keep it unless committed or
   * reported.
   */
  public Decision settle(String bill) {
    return await(() -> settleAsync(bill));
  }

  public CompletableFuture<Decision> settleAsync(String bill) {
    HoldCalls calls = new HoldCalls(this, tracer == null ? null : tracer.here());
    return KeptBill.settle(
        bill,
        call -> calls.traced(call, it -> decideWithin(it, timeoutMs, this::submit, () -> {})));
  }

  /**
   * Creates a limit or changes its size; answered by {@link Answer.Limit}. An option that the spec
   * does not use keeps its present value, unless it is among {@code turnedOff}.
   */
  public Answer putLimit(
      String workspace, String name, LimitSpec spec, long size, Field... turnedOff) {
    return send(newPut(workspace, name, spec, size, turnedOff));
  }

  /** {@link #putLimit}, but the meter, period, zone and anchor may change too. */
  public Answer replaceLimit(
      String workspace, String name, LimitSpec spec, long size, Field... turnedOff) {
    return send(newPut(workspace, name, spec, size, turnedOff).replacing());
  }

  /** The {@link Answer.Usage} of every period that ends in that window, also of deleted limits. */
  public Answer invoice(String workspace, Instant endedFrom, Instant endedBefore) {
    UsageWindow window =
        new UsageWindow(endedFrom.toEpochMilli(), endedBefore.toEpochMilli(), "", Set.of());
    return send(new Request.ReadUsage(workspace, null, true, window));
  }

  /**
   * Creates or edits a plan, and answers with its {@link PlanView}, as the next three do. What is
   * false or unused keeps its present value, as in {@link #putLimit}.
   */
  public Answer putPlan(Plan plan, boolean isDefault, Field... turnedOff) {
    var put = PlanChange.Put.ofWhatIsUsed(plan, isDefault, turnedOff);
    return send(new PlanChange(plan.name(), put, ChangeTerms.of(newChangeId())));
  }

  public Answer plan(String name) {
    return send(new ReadPlans(requireNonNull(name)));
  }

  /** Begins to give it to its workspaces. That goes on while the plan is applying. */
  public Answer applyPlan(String name) {
    return send(PlanChange.apply(name, newChangeId()));
  }

  public Answer deletePlan(String name) {
    return send(PlanChange.delete(name, newChangeId()));
  }

  /** A grant whose unspent part moves on into later periods. With null it never expires. */
  public Answer grantCredit(
      String workspace, String name, String key, long amount, @Nullable Instant expiresAt) {
    return send(
        new Request.Grant(
            workspace,
            name,
            key,
            amount,
            expiresAt == null ? Answer.NEVER : expiresAt.toEpochMilli()));
  }

  /** The {@link Answer.Balances} of a limit's grants. */
  public Answer grants(String workspace, String name) {
    return send(new Request.ListGrants(workspace, name));
  }

  /** Takes back what is unspent of the grant with that key. */
  public Answer takeBack(String workspace, String name, String key) {
    return send(new Request.TakeBack(workspace, name, key));
  }

  /** A {@link PlanList}. */
  public Answer plans() {
    return send(new ReadPlans(null));
  }

  /** Changes a workspace in one step, and answers with its {@link WorkspaceView}. */
  public Answer putWorkspace(String workspace, WorkspaceEdit edit) {
    return send(WorkspaceChange.put(workspace, edit, newChangeId()));
  }

  /** The same, for a change that waits until {@code from}. */
  public Answer putWorkspace(String workspace, WorkspaceEdit edit, Instant from) {
    return send(
        new WorkspaceChange(
            workspace,
            new WorkspaceChange.Put(edit, from.toEpochMilli()),
            ChangeTerms.of(newChangeId())));
  }

  public Answer workspace(String workspace) {
    return send(new ReadWorkspace(workspace, false));
  }

  /** Deletes all its limits. With {@code purge} it is forgotten once its last key has expired. */
  public Answer deleteWorkspace(String workspace, boolean purge) {
    return send(WorkspaceChange.delete(workspace, purge, newChangeId()));
  }

  private static long newChangeId() {
    return ThreadLocalRandom.current().nextLong();
  }

  /** The next line items, as a {@link FeedPage}. A null cursor begins with the oldest. */
  public Answer feed(FeedSelection selection, @Nullable String cursor) {
    long beganNanos = System.nanoTime();
    Queue<Runnable> awaited = new ArrayDeque<>();
    CompletableFuture<Answer> page = new CompletableFuture<>();
    FeedPager.fill(
        ReadFeed.of(selection, cursor, ReadFeed.DEFAULT_ROWS),
        (read, answered) -> {
          CompletableFuture<Answer> sent = sendAsync(read);
          awaited.add(() -> answered.accept(await(() -> sent)));
        },
        () -> System.nanoTime() - beganNanos < FeedPager.PAGE_NANOS,
        page::complete);
    while (!page.isDone()) {
      awaited.remove().run();
    }
    return page.join();
  }

  /**
   * A {@link HistoryPage} with all the workspace's itemised usage, by the labels in {@code group}.
   */
  public Answer history(String workspace, ReadHistory.Step by, String... group) {
    ReadHistory first = new ReadHistory(workspace, by, List.of(group));
    HistorySum sum = new HistorySum();
    for (ReadHistory read = first; read != null; ) {
      Answer answer = send(read);
      if (!(answer instanceof HistoryPage page)) {
        return answer;
      }
      read = sum.add(read, page);
    }
    return sum.answerTo(first);
  }

  /** Gives one subject or member its own size of a limit. Null returns it to the limit's size. */
  public Answer overrideLimit(String workspace, Party party, String name, @Nullable Long size) {
    return send(new LimitOverride(party, name, size).requestIn(workspace));
  }

  /**
   * Sets or ends many overrides at once. Each is made alone, and has its answer at its own index.
   *
   * @throws InvalidRequestException with nothing sent, if one is malformed or repeats another
   */
  public List<Answer> overrideLimits(String workspace, List<LimitOverride> overrides) {
    checkMayBlock();
    List<Answer> answers = new ArrayList<>();
    for (List<SetOverride> batch : LimitOverride.batchesIn(workspace, overrides)) {
      batch.stream().map(this::sendAsync).toList().forEach(it -> answers.add(await(() -> it)));
    }
    return answers;
  }

  /** The {@link Answer.Members} of a subject, from a page's {@code next} or else from the start. */
  public Answer members(String workspace, String subject, @Nullable Position from, int pageSize) {
    var first = new ListMembers(workspace, Party.of(subject), pageSize);
    return send(from == null ? first : first.from(from));
  }

  /** The {@link Answer.Usage} of one subject or member. */
  public Answer usage(String workspace, Party party) {
    return send(new ReadSubject(workspace, party, null));
  }

  /**
   * Any request at all, resent until it is answered or the timeout has passed.
   *
   * <p>If you resend decisions yourself, give each its {@code firstSentAt}, and keep that in every
   * resend. It then keeps its place in a backlog. A charge that is still queued at the timeout ends
   * {@code unknown} and stays queued for a second, and its answer is kept for the resend.
   */
  public Answer send(Request request) {
    return await(() -> sendAsync(request));
  }

  public CompletableFuture<Answer> sendAsync(Request request) {
    Position position = request.position();
    Consumer<Answer> ended = tracer == null ? answer -> {} : tracer.start(request);
    CompletableFuture<Answer> result = new CompletableFuture<>();
    // A caller that cancels a change, or lets it time out, may go on to make a later one.
    ClientThread.Call call =
        request instanceof Request.LimitChange
            ? resentWhile(request, position, () -> !result.isDone())
            : (resender, done) -> sendOnLoop(resender, request, position, noting(request, done));
    var unused =
        submit(call)
            .thenAccept(
                answer -> {
                  try {
                    ended.accept(answer);
                  } finally {
                    result.complete(answer);
                  }
                });
    return result;
  }

  private ClientThread.Call resentWhile(
      Request request, Position position, BooleanSupplier wanted) {
    return (resender, done) ->
        resender.forward(
            request,
            position,
            timeoutMs,
            new Resender.Listener() {
              @Override
              public void ended(Answer answer, boolean resent) {
                noting(request, done).accept(answer);
              }

              @Override
              public boolean wantsResends() {
                return wanted.getAsBoolean();
              }
            });
  }

  /**
   * Takes no more calls, settles the open reservations, waits for the calls under way, and
   * disconnects. A later call bills what work has counted since.
   *
   * @throws UnbilledException after all that, if it had to give up on a bill
   */
  @Override
  public synchronized void close() {
    checkMayBlock();
    boolean isConnected = !closed;
    closed = true;
    List<Bill> unbilled = new ArrayList<>(scopes.close());
    if (isConnected) {
      if (spool != null) {
        unbilled.addAll(spool.close(OpenScopes.GRACE_MS));
      }
      room.acquireUninterruptibly(maxCalls);
      thread.release();
    }
    thread.awaitEnd(timeoutMs);
    if (!unbilled.isEmpty()) {
      throw new UnbilledException(unbilled);
    }
  }

  /** Waits, and throws what the future failed with. Every call ends by its timeout. */
  <T> T await(Supplier<CompletableFuture<T>> call) {
    checkMayBlock();
    try {
      return call.get().join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** A reserve that {@link #keep} has let in. It needs room, as any new call does. */
  CompletableFuture<Decision> reserveForHold(Request.Decide reserve) {
    return decideAsync(reserve, this::submitIfRoom);
  }

  /** The same, for a scope that goes on without the answer. So it is left in doubt. */
  CompletableFuture<Decision> reserveWithin(Request.Decide reserve, Fallback fallback) {
    return decideWithin(
        reserve, fallback.waitMs, this::submitIfRoom, () -> fallback.wasRefusedInDoubt = true);
  }

  CompletableFuture<Decision> decideForHoldWithin(Request.Decide request, long ms) {
    return decideWithin(stamped(request), ms, this::submitForHold, () -> {});
  }

  private CompletableFuture<Decision> decideUndated(Request.Decide request) {
    return HoldCalls.traced(
        tracer, request, it -> decideWithin(it, timeoutMs, this::submitForHold, () -> {}));
  }

  private CompletableFuture<Decision> decideWithin(
      Request.Decide request,
      long ms,
      Function<ClientThread.Call, CompletableFuture<Answer>> submit,
      Runnable refusedInDoubt) {
    return submit
        .apply(
            // Not `send`, which would date a spool's bill, and so make it newer than a restore.
            (resender, done) ->
                resender.forward(
                    request,
                    request.position(),
                    Math.min(ms, timeoutMs),
                    new Resender.Listener() {
                      @Override
                      public void ended(Answer answer, boolean resent) {
                        noting(request, done).accept(answer);
                      }

                      @Override
                      public void refusedInDoubt(Answer refusal) {
                        noting(request, noted -> refusedInDoubt.run()).accept(refusal);
                      }
                    }))
        .thenApply(answer -> new Decision(request.key(), answer, null));
  }

  private Consumer<Answer> noting(Request request, Consumer<Answer> done) {
    if (spool == null) {
      return done;
    }
    return answer -> {
      spool.denials.heard(request, answer);
      done.accept(answer);
    };
  }

  /** A call that follows a reserve, which is made even while the client is full or closing. */
  CompletableFuture<Decision> decideForHold(Request.Decide request) {
    return decideAsync(request, this::submitForHold);
  }

  /** The same, for a call that is resent only while it is wanted. */
  CompletableFuture<Decision> decideWhile(Request.Decide request, BooleanSupplier wanted) {
    return thread
        .call(resentWhile(stamped(request), request.position(), wanted), () -> {})
        .thenApply(answer -> new Decision(request.key(), answer, null));
  }

  private CompletableFuture<Answer> submitForHold(ClientThread.Call call) {
    return thread.call(call, () -> {});
  }

  private void logError(String message, Object cause) {
    scopes.log(System.Logger.Level.ERROR, message, cause);
  }

  private void checkMayBlock() {
    if (thread.isCurrent()) {
      throw new IllegalStateException("a callback must not block the client: use an Async method");
    }
  }

  private HoldKeeper keep(Request.Decide reserve, boolean withUsage) {
    ScopeTerms terms = ScopeTerms.of(reserve.workspace(), reserve.amounts());
    return keep(reserve, withUsage ? terms.andUsage() : terms);
  }

  private HoldKeeper keep(Request.Decide reserve, ScopeTerms terms) {
    if (reserve.op() != Op.RESERVE) {
      throw new InvalidRequestException("a reservation must start with a reserve request");
    }
    if (reserve.key().startsWith(RecordKey.PREFIX)) {
      throw new InvalidRequestException("a scope's key cannot begin with " + RecordKey.PREFIX);
    }
    if (!reserve.owner().isEmpty()) {
      throw new InvalidRequestException(
          "a scope takes no owner, since it never resumes a hold; give each try a new key");
    }
    // The cluster bills a hold's highest total, so no other scope may ever get this one.
    Request.Decide owned = stamped(reserve.ownedBy(newKey()));
    HoldKeeper keeper = new HoldKeeper(this, owned, terms, fallbackFor(owned, terms.waitMs));
    scopes.add(keeper, true);
    keeper.open();
    return keeper;
  }

  private @Nullable Fallback fallbackFor(Request.Decide reserve, long waitMs) {
    if (waitMs == 0) {
      return null;
    } else if (spool == null) {
      throw new InvalidRequestException("uncheckedAfter needs a client that was given Unchecked");
    } else if (!spool.allowance.capsAnyOf(reserve.amounts())) {
      throw new InvalidRequestException(
          "atMost must name one of the meters of a scope that may run unchecked");
    }
    return new Fallback(spool, reserve, waitMs);
  }

  private static Request.PutLimit newPut(
      String workspace, String name, LimitSpec spec, long size, Field... turnedOff) {
    return new Request.PutLimit(workspace, name, spec, size, null, newChangeId())
        .omitting(Omitted.unusedBy(new PlanLimit(name, spec, size), turnedOff));
  }

  private static Request.Decide stamped(Request.Decide request) {
    return request.firstSentAtMs() == 0 ? request.firstSentAt(System.currentTimeMillis()) : request;
  }

  private CompletableFuture<Decision> decideAsync(
      Request.Decide request, Function<ClientThread.Call, CompletableFuture<Answer>> submit) {
    Request.Decide stamped = stamped(request);
    Position position = stamped.position();
    return submit
        .apply((resender, done) -> decideOnLoop(resender, stamped, position, noting(stamped, done)))
        .thenApply(answer -> new Decision(request.key(), answer, null));
  }

  CompletableFuture<Decision> addUsage(Request.Decide request, Decision decision, long withinMs) {
    if (decision.isUndecided() || closed || scopes.billsEachUse) {
      return completedFuture(decision);
    }
    return usageFor(request, decision.answer(), withinMs)
        .thenApply(
            answer ->
                new Decision(
                    decision.key(),
                    decision.answer(),
                    answer instanceof Answer.Usage usage ? usage : null));
  }

  /** A call that names no party gets the rows of its key's. */
  private CompletableFuture<Answer> usageFor(Request.Decide request, Answer answer, long withinMs) {
    if (!request.op().takesParty() && request.op() != Op.LOOKUP) {
      Request.Decide lookup = Request.Decide.lookup(request.workspace(), request.key());
      return read(lookup, withinMs)
          .thenCompose(
              found ->
                  found instanceof Answer.Retry
                      ? completedFuture(found)
                      : usageFor(lookup, found, withinMs));
    }
    Party party = answer instanceof Answer.Found found ? found.party() : request.party();
    CompletableFuture<Answer> all =
        read(new Request.ReadUsage(request.workspace(), null), withinMs);
    for (Request read : party.usageReads(request.workspace())) {
      all = all.thenCombine(read(read, withinMs), Answer.Usage::joined);
    }
    return all;
  }

  private CompletableFuture<Answer> read(Request read, long withinMs) {
    return submitIfRoom(
        (resender, done) -> resender.send(read, Math.min(timeoutMs, withinMs), done));
  }

  /** A caller that dates its own decisions is one that resends them. */
  private void sendOnLoop(
      Resender resender, Request request, Position position, Consumer<Answer> done) {
    if (request instanceof Request.Decide dated && dated.firstSentAtMs() != 0) {
      resender.sendRepeatable(dated, position, timeoutMs, done);
    } else {
      resender.send(request, position, timeoutMs, done);
    }
  }

  private void decideOnLoop(
      Resender resender, Request.Decide request, Position position, Consumer<Answer> done) {
    boolean admits = request.op() == Op.CHARGE || request.op() == Op.RESERVE;
    resender.send(
        request,
        position,
        timeoutMs,
        answer -> {
          if (admits && answer.status() == Status.UNKNOWN) {
            resender.finish(request, Math.min(timeoutMs, MAX_FINISH_MS), done);
          } else {
            done.accept(answer);
          }
        });
  }

  private CompletableFuture<Answer> submit(ClientThread.Call call) {
    if (closed) {
      throw new IllegalStateException("the client is closed");
    }
    return submitIfRoom(call);
  }

  /** The permit bounds the loop's queue as well as the calls. */
  private CompletableFuture<Answer> submitIfRoom(ClientThread.Call call) {
    return room.tryAcquire()
        ? thread.call(call, room::release)
        : completedFuture(Resender.tooManyCalls(maxCalls));
  }
}
