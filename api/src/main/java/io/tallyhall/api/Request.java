package io.tallyhall.api;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that can be asked of a range. Constructors check their fields and throw {@link
 * InvalidRequestException}. Instants are milliseconds since 1970.
 */
public sealed interface Request {
  /** Where the request is decided. This hashes, so compute it once. */
  Position position();

  /** Whether it is about a hold that exists already, and so goes first under overload. */
  default boolean settles() {
    return this instanceof Decide decide && decide.op().settles();
  }

  /** Whether it takes budget or settles a hold. No other call may keep such a one waiting. */
  default boolean decides() {
    return this instanceof Decide decide && !decide.op().onlyReads();
  }

  /** Whose turn it takes in a queue. A workspace's decisions have one, and its other calls one. */
  default long turnAt(Position position) {
    return decides() ? position.workspace() : ~position.workspace();
  }

  /** A request about one workspace. Unless it has a key it goes to the workspace's home. */
  sealed interface OnWorkspace extends Request {
    String workspace();

    @Override
    default Position position() {
      return Position.home(workspace());
    }
  }

  /**
   * One of the decision calls: a value, like the other requests. It keeps its key as bytes, which
   * is all that hashing, the wire and the log need.
   */
  final class Decide implements OnWorkspace {
    private static final long ASKS_TIME = -1;

    private final Op op;
    private final WorkspaceName workspace;
    private final byte[] key;
    private final Amounts amounts;
    private final int ttlMs;
    private final boolean finishOnly;
    private final long firstSentAtMs;
    private final String owner;

    /** Set only while a copy is being made. */
    private RareFields rare = RareFields.NONE;

    /** Made when it is first asked for. Threads may race here, and then make two. */
    private @Nullable String keyText;

    /**
     * @param key empty for a check
     * @param amounts empty where the call takes none, or to commit the whole hold
     * @param ttlMs 0 unless reserving, extending or reporting
     * @param firstSentAtMs 0 if not known
     * @param owner who may resend a reserve while its hold is open; empty by default
     */
    public Decide(
        Op op,
        String workspace,
        String key,
        Amounts amounts,
        long ttlMs,
        boolean finishOnly,
        long firstSentAtMs,
        String owner) {
      this(
          op,
          WorkspaceName.of(workspace),
          Rules.encode("key", key),
          amounts,
          ttlMs,
          finishOnly,
          firstSentAtMs,
          owner);
      keyText = key;
    }

    public Decide(
        Op op,
        String workspace,
        String key,
        Amounts amounts,
        long ttlMs,
        boolean finishOnly,
        long firstSentAtMs) {
      this(op, workspace, key, amounts, ttlMs, finishOnly, firstSentAtMs, "");
    }

    Decide(
        Op op,
        WorkspaceName workspace,
        byte[] key,
        Amounts amounts,
        long ttlMs,
        boolean finishOnly,
        long firstSentAtMs,
        String owner) {
      workspace.check();
      DecideRules.check(op, key, amounts, ttlMs, finishOnly, owner);
      this.op = op;
      this.workspace = workspace;
      this.key = key;
      this.amounts = amounts;
      this.ttlMs = Math.toIntExact(ttlMs);
      this.finishOnly = finishOnly;
      this.firstSentAtMs = firstSentAtMs;
      this.owner = owner;
    }

    public static Decide charge(String workspace, String key, Amounts amounts) {
      return new Decide(Op.CHARGE, workspace, key, amounts, 0, false, 0);
    }

    public static Decide reserve(String workspace, String key, Amounts amounts, long ttlMs) {
      return new Decide(Op.RESERVE, workspace, key, amounts, ttlMs, false, 0);
    }

    public static Decide commit(String workspace, String key, Amounts amounts) {
      return new Decide(Op.COMMIT, workspace, key, amounts, 0, false, 0);
    }

    public static Decide release(String workspace, String key) {
      return new Decide(Op.RELEASE, workspace, key, Amounts.NONE, 0, false, 0);
    }

    public static Decide extend(String workspace, String key, long ttlMs) {
      return new Decide(Op.EXTEND, workspace, key, Amounts.NONE, ttlMs, false, 0);
    }

    public static Decide check(String workspace, Amounts amounts) {
      return new Decide(Op.CHECK, workspace, "", amounts, 0, false, 0);
    }

    public static Decide lookup(String workspace, String key) {
      return new Decide(Op.LOOKUP, workspace, key, Amounts.NONE, 0, false, 0);
    }

    /** Work that is done already: each limit takes what fits, and counts the rest as overage. */
    public static Decide record(String workspace, String key, Amounts amounts) {
      return new Decide(Op.RECORD, workspace, key, amounts, 0, false, 0);
    }

    /** The total work so far on every reserved meter. It extends an open hold by {@code ttlMs}. */
    public static Decide report(String workspace, String key, Amounts totals, long ttlMs) {
      return new Decide(Op.REPORT, workspace, key, totals, ttlMs, false, 0);
    }

    /** A report that also commits an open hold. */
    public static Decide finalReport(String workspace, String key, Amounts totals) {
      return report(workspace, key, totals, Rules.DEFAULT_TTL_MS).asFinal();
    }

    /** Takes that much of a billed key's work off the invoice, or with no amounts all of it. */
    public static Decide refund(String workspace, String key, Amounts amounts) {
      return new Decide(Op.REFUND, workspace, key, amounts, 0, false, 0);
    }

    public Op op() {
      return op;
    }

    @Override
    public String workspace() {
      return workspace.text;
    }

    WorkspaceName workspaceName() {
      return workspace;
    }

    public String key() {
      String text = keyText;
      if (text == null) {
        text = new String(key, StandardCharsets.UTF_8);
        keyText = text;
      }
      return text;
    }

    /** The key in UTF-8. It is not a copy, and must not be changed. */
    public byte[] keyBytes() {
      return key;
    }

    public Amounts amounts() {
      return amounts;
    }

    public long ttlMs() {
      return ttlMs;
    }

    public boolean finishOnly() {
      return finishOnly;
    }

    public long firstSentAtMs() {
      return firstSentAtMs;
    }

    public String owner() {
      return owner;
    }

    /** Whether it is the first half of an extension, which only gets {@link Answer.Time}. */
    public boolean asksTime() {
      return rare.fromMs() == ASKS_TIME;
    }

    /** The leader's time from which an extension counts; 0 if it counts from its arrival. */
    public long fromMs() {
      return Math.max(rare.fromMs(), 0);
    }

    public Decide askingTime() {
      return numbered(0).extendingFrom(ASKS_TIME);
    }

    /** Every copy of it then asks for the same expiry, however late it arrives. */
    public Decide countingFrom(long leadersTimeMs) {
      Rules.check(leadersTimeMs > 0, "an extension must count from a time after 1970");
      return extendingFrom(leadersTimeMs);
    }

    private Decide extendingFrom(long timeMs) {
      Rules.check(op == Op.EXTEND, "only an extension counts from a time");
      Decide copy = with(finishOnly, firstSentAtMs, owner);
      copy.rare = rare.renewing(timeMs, number());
      return copy;
    }

    /** Its {@link CallNumber}, or 0. */
    public long number() {
      return rare.number();
    }

    public Decide numbered(long callNumber) {
      Rules.check(op.renews(), "only a report or an extension has a call number");
      Rules.check(callNumber >= 0, "a call number cannot be negative");
      Decide copy = with(finishOnly, firstSentAtMs, owner);
      copy.rare = rare.renewing(rare.fromMs(), callNumber);
      return copy;
    }

    /** Whether it is a report that ends its hold. */
    public boolean isFinal() {
      return rare.isFinal();
    }

    /** The sizes to which a report asks its open hold to grow, or empty. */
    public Amounts growTo() {
      return rare.growTo();
    }

    public Decide asFinal() {
      return with(finishOnly, firstSentAtMs, owner).reporting(true, growTo());
    }

    public Decide growingTo(Amounts sizes) {
      return with(finishOnly, firstSentAtMs, owner).reporting(isFinal(), sizes);
    }

    /** Only for a request that nobody has seen yet. */
    Decide reporting(boolean ends, Amounts sizes) {
      DecideRules.checkReport(op, amounts, ends, sizes);
      rare = rare.reporting(ends, sizes);
      return this;
    }

    public Party party() {
      return rare.party();
    }

    /** The limits of that subject and member then apply too. */
    public Decide by(Party newParty) {
      return with(finishOnly, firstSentAtMs, owner).placed(newParty, offset());
    }

    public Labels labels() {
      return rare.labels();
    }

    /** A workspace that itemises keeps these with the key, and any other ignores them. */
    public Decide labelled(Labels newLabels) {
      return with(finishOnly, firstSentAtMs, owner).setLabels(newLabels);
    }

    Decide setLabels(Labels newLabels) {
      DecideRules.checkLabels(op, newLabels);
      rare = rare.labelled(newLabels);
      return this;
    }

    /** 0 unless the request was {@link #sentOn}. */
    public long offset() {
      return rare.offset();
    }

    /** The request that follows that answer. */
    public Decide sentOn(Answer.Onward onward) {
      return with(finishOnly, firstSentAtMs, owner).placed(party(), onward.offset());
    }

    /** Whether it has any of the fields that few calls have. */
    public boolean hasOptions() {
      return !party().isNone() || offset() != 0 || !labels().isEmpty();
    }

    Decide placed(Party newParty, long newOffset) {
      DecideRules.checkParty(op, newParty);
      rare = rare.placed(newParty, newOffset);
      return this;
    }

    public Decide ownedBy(String newOwner) {
      return with(finishOnly, firstSentAtMs, newOwner);
    }

    public Decide asFinishOnly() {
      return with(true, firstSentAtMs, owner);
    }

    public Decide firstSentAt(long epochMs) {
      return with(finishOnly, epochMs, owner);
    }

    @Override
    public Position position() {
      if (op != Op.CHECK) {
        return PositionHasher.position(workspace, key).movedBy(offset());
      }
      // A check goes to its subject, and is sent on from there to the workspace's home.
      return (offset() == 0 ? party() : Party.NONE).rowAt(workspace.hash, 0, Per.SUBJECT);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Decide that
          && op == that.op
          && Arrays.equals(key, that.key)
          && workspace.text.equals(that.workspace.text)
          && amounts.equals(that.amounts)
          && ttlMs == that.ttlMs
          && finishOnly == that.finishOnly
          && firstSentAtMs == that.firstSentAtMs
          && rare.equals(that.rare)
          && owner.equals(that.owner);
    }

    @Override
    public int hashCode() {
      return 31 * (31 * Arrays.hashCode(key) + Long.hashCode(workspace.hash)) + op.ordinal();
    }

    @Override
    public String toString() {
      return "Decide[op=%s, workspace=%s, key=%s, amounts=%s, ttlMs=%s, finishOnly=%s, firstSentAtMs=%s, owner=%s%s%s]"
          .formatted(
              op,
              workspace(),
              key(),
              amounts,
              ttlMs,
              finishOnly,
              firstSentAtMs,
              owner,
              op == Op.REPORT ? ", final=" + isFinal() + ", growTo=" + growTo() : "",
              (party().isNone() ? "" : ", " + party())
                  + (labels().isEmpty() ? "" : ", labels=" + labels()));
    }

    public Decide withAmounts(Amounts other) {
      return with(other, finishOnly, firstSentAtMs, owner);
    }

    private Decide with(boolean newFinishOnly, long newFirstSentAtMs, String newOwner) {
      return with(amounts, newFinishOnly, newFirstSentAtMs, newOwner);
    }

    private Decide with(
        Amounts newAmounts, boolean newFinishOnly, long newFirstSentAtMs, String newOwner) {
      Decide copy =
          new Decide(
              op, workspace, key, newAmounts, ttlMs, newFinishOnly, newFirstSentAtMs, newOwner);
      copy.keyText = keyText;
      copy.rare = rare;
      return copy;
    }
  }

  /**
   * Answered by {@link Answer.Usage}, for the periods that hold {@code atMs}, or else now.
   *
   * @param includeDeleted adds the deleted limits that have usage or open holds in their period
   * @param ended if given, selects the periods in place of {@code atMs}
   */
  record ReadUsage(
      String workspace,
      @Nullable Long atMs,
      boolean includeDeleted,
      @Nullable UsageWindow ended,
      boolean looksAhead)
      implements OnWorkspace {
    /** Answered by {@link Answer.Outlook}. */
    public static ReadUsage lookingAhead(String workspace) {
      return new ReadUsage(workspace, null, false, null, true);
    }

    public ReadUsage(
        String workspace,
        @Nullable Long atMs,
        boolean includeDeleted,
        @Nullable UsageWindow ended) {
      this(workspace, atMs, includeDeleted, ended, false);
    }

    public ReadUsage(String workspace, @Nullable Long atMs) {
      this(workspace, atMs, false);
    }

    public ReadUsage(String workspace, @Nullable Long atMs, boolean includeDeleted) {
      this(workspace, atMs, includeDeleted, null);
    }

    public ReadUsage {
      Rules.check(atMs == null || ended == null, "at cannot be given with ended_from");
      Rules.checkWorkspace(workspace);
      Rules.checkInstant("at", atMs);
    }
  }

  /** A read of what workspaces have itemised. */
  sealed interface LineItemRead extends Request permits ReadFeed, ReadHistory {}

  /** A read of subjects' counters, which goes to the range that has them. */
  sealed interface SubjectRead extends OnWorkspace permits ReadSubject, ListSubjects, ListMembers {}

  /** A read of plans, or of a workspace's own settings. */
  sealed interface CustomerRead extends OnWorkspace permits ReadWorkspace, ReadPlans {}

  /** A PUT or DELETE of a limit, an override, a whole workspace or a plan. */
  sealed interface LimitChange extends OnWorkspace
      permits PutLimit, DeleteLimit, SetOverride, ChangeTerms.Carrier {
    /** With the default for each field that it has {@link Omitted}, as before cluster format 7. */
    default LimitChange withDefaults() {
      return this;
    }

    String name();

    /** The same in every resend, so that a late copy cannot undo a later change. 0 for none. */
    long changeId();

    /** The caller's idempotency key, or empty. On one limit it stands for one {@code changeId}. */
    String key();

    /** From {@link TakeTicket}, or 0. It belongs to one attempt, and is not stored. */
    long ticket();

    LimitChange withTicket(long newTicket);

    /** Under an idempotency key: any request with the same key and content is a copy of it. */
    LimitChange withKey(String newKey);

    default TakeTicket ticketRequest() {
      return new TakeTicket(workspace());
    }
  }

  /**
   * A place in the order of the workspace's limit changes; answered by {@link Answer.Ticket}. A
   * change is refused once one with a later ticket has been made, however long it was on its way.
   */
  record TakeTicket(String workspace, Party party) implements OnWorkspace {
    public TakeTicket(String workspace) {
      this(workspace, Party.NONE);
    }

    @Override
    public Position position() {
      return party.positionIn(workspace);
    }

    public TakeTicket {
      Rules.checkWorkspace(workspace);
    }
  }

  /**
   * Creates, resizes or replaces a limit; answered by {@link Answer.Limit}.
   *
   * @param ifVersion the version that the limit must have; 0 if it must not exist
   * @param changeId random, unless {@link #withKey} derives it
   * @param replace whether a limit of this name with another spec is deleted in the same step
   */
  record PutLimit(
      String workspace,
      String name,
      LimitSpec spec,
      long size,
      @Nullable Long ifVersion,
      long changeId,
      boolean replace,
      String key,
      long ticket,
      Omitted omitted)
      implements LimitChange {
    public PutLimit(
        String workspace,
        String name,
        LimitSpec spec,
        long size,
        @Nullable Long ifVersion,
        long changeId,
        boolean replace,
        String key) {
      this(workspace, name, spec, size, ifVersion, changeId, replace, key, 0, Omitted.NONE);
    }

    public PutLimit(
        String workspace,
        String name,
        LimitSpec spec,
        long size,
        @Nullable Long ifVersion,
        long changeId) {
      this(workspace, name, spec, size, ifVersion, changeId, false, "");
    }

    public PutLimit {
      Rules.checkWorkspace(workspace);
      Rules.checkName("name", name);
      Rules.checkAmount("limit", size);
      ChangeTerms.check(ifVersion, changeId, key);
    }

    @Override
    public PutLimit withTicket(long newTicket) {
      return new PutLimit(
          workspace, name, spec, size, ifVersion, changeId, replace, key, newTicket, omitted);
    }

    /** Those fields of the spec then only stand in for the limit's present values. */
    public PutLimit omitting(Omitted fields) {
      return new PutLimit(
          workspace, name, spec, size, ifVersion, changeId, replace, key, ticket, fields);
    }

    /** The same change, with every field given. */
    public PutLimit stating(LimitSpec whole) {
      return new PutLimit(
          workspace, name, whole, size, ifVersion, changeId, replace, key, ticket, Omitted.NONE);
    }

    @Override
    public PutLimit withDefaults() {
      return stating(spec);
    }

    public PlanLimit terms() {
      return new PlanLimit(name, spec, size);
    }

    public PutLimit replacing() {
      PutLimit put =
          new PutLimit(workspace, name, spec, size, ifVersion, changeId, true, "")
              .omitting(omitted);
      return key.isEmpty() ? put : put.withKey(key);
    }

    @Override
    public PutLimit withKey(String newKey) {
      long id =
          ChangeTerms.idOf(
              newKey,
              name,
              replace ? "REPLACE" : "PUT",
              ifVersion,
              size,
              spec.meter(),
              spec.hasOptions()
                  ? List.of(
                      spec.period(),
                      spec.per(),
                      spec.every(),
                      spec.sliding(),
                      spec.soft(),
                      spec.extras().values())
                  : spec.period(),
              spec.timeZone(),
              spec.anchorMs());
      return new PutLimit(workspace, name, spec, size, ifVersion, id, replace, newKey)
          .omitting(omitted);
    }
  }

  /** Answered by the {@link Answer.Limit} that was deleted. Fields are as in {@link PutLimit}. */
  record DeleteLimit(
      String workspace,
      String name,
      @Nullable Long ifVersion,
      long changeId,
      String key,
      long ticket)
      implements LimitChange {
    public DeleteLimit(
        String workspace, String name, @Nullable Long ifVersion, long changeId, String key) {
      this(workspace, name, ifVersion, changeId, key, 0);
    }

    public DeleteLimit(String workspace, String name, @Nullable Long ifVersion, long changeId) {
      this(workspace, name, ifVersion, changeId, "");
    }

    public DeleteLimit {
      Rules.checkWorkspace(workspace);
      Rules.checkName("name", name);
      ChangeTerms.check(ifVersion, changeId, key);
    }

    @Override
    public DeleteLimit withTicket(long newTicket) {
      return new DeleteLimit(workspace, name, ifVersion, changeId, key, newTicket);
    }

    @Override
    public DeleteLimit withKey(String newKey) {
      return new DeleteLimit(
          workspace, name, ifVersion, ChangeTerms.idOf(newKey, name, "DELETE", ifVersion), newKey);
    }
  }

  /** Answered by {@link Answer.Limits}. */
  record ListLimits(String workspace) implements OnWorkspace {
    public ListLimits {
      Rules.checkWorkspace(workspace);
    }
  }

  /** Takes back what is unspent of a grant; answered by {@link Answer.TakenBack}. */
  record TakeBack(String workspace, String name, String key) implements OnWorkspace {
    public TakeBack {
      Rules.checkWorkspace(workspace);
      Rules.checkName("name", name);
      Rules.checkText("key", key);
    }
  }

  /** What is left of a limit's grants; answered by {@link Answer.Balances}. */
  record ListGrants(String workspace, String name) implements OnWorkspace {
    public ListGrants {
      Rules.checkWorkspace(workspace);
      Rules.checkName("name", name);
    }
  }

  /**
   * Adds to the current period of a limit; answered by {@link Answer.Granted}.
   *
   * @param expiresAtMs if given, what is unspent moves on into later periods until then, which may
   *     be {@link Answer#NEVER}
   */
  record Grant(String workspace, String name, String key, long amount, @Nullable Long expiresAtMs)
      implements OnWorkspace {
    public Grant(String workspace, String name, String key, long amount) {
      this(workspace, name, key, amount, null);
    }

    public Grant {
      if (expiresAtMs != null && expiresAtMs != Answer.NEVER) {
        Rules.checkInstant("expires_at", expiresAtMs);
      }
      Rules.checkWorkspace(workspace);
      Rules.checkName("name", name);
      Rules.checkText("key", key);
      Rules.checkAmount("amount", amount);
    }
  }

  /** The remembered grants with this key, on any limit; answered by {@link Answer.Grants}. */
  record FindGrants(String workspace, String key) implements OnWorkspace {
    public FindGrants {
      Rules.checkWorkspace(workspace);
      Rules.checkText("key", key);
    }
  }

  /** One range's open holds from {@code position} on; answered by {@link Answer.Holds}. */
  record ListHolds(
      String workspace,
      Position position,
      int max,
      boolean withLimits,
      boolean withReports,
      Party party)
      implements OnWorkspace {
    /** A page ends once its holds name this many meters and limits, so that it fits a frame. */
    public static final int MOST_NAMES = 24_000;

    public ListHolds(String workspace, Position position, int max) {
      this(workspace, position, max, false);
    }

    public ListHolds(String workspace, Position position, int max, boolean withLimits) {
      this(workspace, position, max, withLimits, false);
    }

    public ListHolds(
        String workspace, Position position, int max, boolean withLimits, boolean withReports) {
      this(workspace, position, max, withLimits, withReports, Party.NONE);
    }

    /** The holds of that party's subject. They name no limit of another member. It has one page. */
    public static ListHolds of(String workspace, Party party, int max) {
      return new ListHolds(workspace, party.positionIn(workspace), max, true, true, party);
    }

    public ListHolds {
      Rules.check(party.isNone() || withReports, "a subject's holds come with their reports");
      Rules.check(withLimits || !withReports, "holds' reports come only with their limits");
      Rules.checkWorkspace(workspace);
      Rules.checkRange("page_size", max, 1, Rules.MAX_PAGE);
      Rules.checkCursor(workspace, position);
    }
  }

  /** The share of the range that owns {@code position}; answered by {@link Answer.Allotments}. */
  record ReadAllotments(String workspace, Position position) implements OnWorkspace {
    public ReadAllotments {
      Rules.checkWorkspace(workspace);
      Rules.checkCursor(workspace, position);
    }
  }

  /**
   * Asks any replica of that range whether a hold that was granted still stands with that expiry,
   * as far as its own log shows. If so, it is answered by {@link Answer.Confirmation}.
   */
  record ConfirmHold(String workspace, Position position, long range, long expiresAtMs)
      implements OnWorkspace {
    public ConfirmHold {
      Rules.checkWorkspace(workspace);
      Rules.checkCursor(workspace, position);
    }
  }

  /** One range's workspaces from {@code position} on; answered by {@link Answer.Workspaces}. */
  record ListWorkspaces(Position position, int max, boolean withPurged) implements Request {
    public ListWorkspaces(Position position, int max) {
      this(position, max, false);
    }

    public ListWorkspaces {
      Rules.checkRange("page_size", max, 1, Rules.MAX_PAGE);
    }
  }

  /**
   * What any node knows of the ranges from {@code position} on; answered by {@link Answer.Routes}.
   */
  record FindRoutes(Position position) implements Request {}

  /** Asks any node to make one attempt for a caller that cannot reach the leader itself. */
  record Relay(Request request) implements Request {
    @Override
    public Position position() {
      return request.position();
    }
  }
}
