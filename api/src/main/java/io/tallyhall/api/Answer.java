package io.tallyhall.api;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every kind of answer. Instants are milliseconds since 1970. */
public sealed interface Answer {
  /** The end of a lifetime limit's period. */
  long NEVER = Long.MAX_VALUE;

  Status status();

  /** Whether it repeats an earlier answer. */
  default boolean replayed() {
    return false;
  }

  /** A reservation as it stands now. */
  record HoldView(HoldState state, long expiresAtMs) {}

  /** Charged, held (with {@code hold}), or, for a check, would fit. */
  record Allowed(long decidedAtMs, @Nullable HoldView hold, boolean replayed) implements Answer {
    @Override
    public Status status() {
      return Status.ALLOWED;
    }
  }

  /**
   * Does not fit under the named limit. It names the subject or the member that lacked room, if one
   * did.
   *
   * @param retryAfterMs how long until the amounts would fit, or null if no wait helps. The node
   *     that answers the caller adds it, so it is null between nodes, and current in a replay
   */
  record Denied(
      long decidedAtMs,
      String limit,
      long resetsAtMs,
      boolean replayed,
      @Nullable String subject,
      @Nullable String member,
      @Nullable Long retryAfterMs)
      implements Answer {
    public Denied(long decidedAtMs, String limit, long resetsAtMs, boolean replayed) {
      this(decidedAtMs, limit, resetsAtMs, replayed, null, null, null);
    }

    /** A suspended workspace's, which names no limit. */
    public static Denied bySuspension(long decidedAtMs, boolean replayed) {
      return new Denied(decidedAtMs, "", NEVER, replayed);
    }

    public boolean suspended() {
      return limit.isEmpty();
    }

    /** For a limit of that level. */
    public Denied of(Party party, Per level) {
      return level == Per.WORKSPACE
          ? this
          : naming(
              level == Per.SUBJECT ? party.subject() : null,
              level == Per.MEMBER ? party.member() : null);
    }

    public Denied naming(@Nullable String newSubject, @Nullable String newMember) {
      return new Denied(
          decidedAtMs, limit, resetsAtMs, replayed, newSubject, newMember, retryAfterMs);
    }

    public Denied asReplay() {
      return new Denied(decidedAtMs, limit, resetsAtMs, true, subject, member, retryAfterMs);
    }

    public Denied withWait(@Nullable Long waitMs) {
      return new Denied(decidedAtMs, limit, resetsAtMs, replayed, subject, member, waitMs);
    }

    @Override
    public Status status() {
      return Status.DENIED;
    }
  }

  /**
   * {@code amounts} fitted every limit; {@code shortfall} is the rest, on the meters that have any.
   * Both cover all the key's work so far.
   *
   * @param decidedAtMs of a record, or of the last work that was billed after the hold had ended. A
   *     commit's is in the answer to its reserve
   */
  record Committed(Amounts amounts, Amounts shortfall, boolean replayed, @Nullable Long decidedAtMs)
      implements Answer {
    public Committed(Amounts amounts, Amounts shortfall, boolean replayed) {
      this(amounts, shortfall, replayed, null);
    }

    public Amounts billed() {
      return amounts.plus(shortfall);
    }

    @Override
    public Status status() {
      return Status.COMMITTED;
    }
  }

  /**
   * The key is closed with nothing charged: {@code VOIDED}, {@code RELEASED} or {@code EXPIRED}.
   */
  record Closed(Status status, boolean replayed) implements Answer {}

  /**
   * The answer to a report that is not final.
   *
   * @param amounts the highest totals so far; all are billed unless the hold is open
   * @param grown whether the hold has the size that was asked for; null if none was
   * @param decidedAtMs of the last work that was billed after the hold had ended
   */
  record Reported(
      Amounts amounts, HoldView hold, @Nullable Boolean grown, @Nullable Long decidedAtMs)
      implements Answer {
    @Override
    public Status status() {
      return Status.REPORTED;
    }
  }

  record Extended(long expiresAtMs) implements Answer {
    @Override
    public Status status() {
      return Status.EXTENDED;
    }
  }

  /**
   * A hold was settled the other way, never granted, or is open under another owner; or a limit is
   * not as the change needs.
   */
  record Conflict(String message, @Nullable HoldState hold) implements Answer {
    public static final Conflict RELEASED_AFTER_EXPIRY =
        new Conflict("the hold was released after it had expired", HoldState.EXPIRED);

    @Override
    public Status status() {
      return Status.CONFLICT;
    }

    /** Those clients record a refused report's work only if the hold is called released. */
    public Conflict forClientsOfRelease06() {
      return equals(RELEASED_AFTER_EXPIRY) ? new Conflict(message, HoldState.RELEASED) : this;
    }
  }

  /**
   * What a key stands for.
   *
   * @param decision {@code ALLOWED}, {@code DENIED} or {@code VOIDED}
   * @param amounts what was asked for
   * @param committed what a commit, a record or reports charged, or empty
   * @param shortfall as in {@link Committed}
   * @param limit the name of the limit that denied it, or of one that its shortfall passed
   * @param refund null if the key has had none
   * @param reported the highest totals of an open hold's reports, which are not billed yet; or
   *     empty
   */
  record Found(
      Status decision,
      Amounts amounts,
      long decidedAtMs,
      @Nullable HoldView hold,
      Amounts committed,
      Amounts shortfall,
      @Nullable String limit,
      Party party,
      @Nullable Refunded refund,
      Amounts reported)
      implements Answer {
    public Found(
        Status decision,
        Amounts amounts,
        long decidedAtMs,
        @Nullable HoldView hold,
        Amounts committed,
        Amounts shortfall,
        @Nullable String limit) {
      this(
          decision,
          amounts,
          decidedAtMs,
          hold,
          committed,
          shortfall,
          limit,
          Party.NONE,
          null,
          Amounts.NONE);
    }

    public Found by(Party newParty) {
      return new Found(
          decision,
          amounts,
          decidedAtMs,
          hold,
          committed,
          shortfall,
          limit,
          newParty,
          refund,
          reported);
    }

    public Found with(Refunded made) {
      return new Found(
          decision, amounts, decidedAtMs, hold, committed, shortfall, limit, party, made, reported);
    }

    public Found reporting(Amounts totals) {
      return new Found(
          decision, amounts, decidedAtMs, hold, committed, shortfall, limit, party, refund, totals);
    }

    public Found(
        Status decision,
        Amounts amounts,
        long decidedAtMs,
        @Nullable HoldView hold,
        Amounts committed) {
      this(decision, amounts, decidedAtMs, hold, committed, Amounts.NONE, null);
    }

    /** All the key's work that is billed so far, or empty. */
    public Amounts billed() {
      boolean isCharge = decision == Status.ALLOWED && hold == null && committed.isEmpty();
      return isCharge ? amounts : committed.plus(shortfall);
    }

    @Override
    public Status status() {
      return Status.FOUND;
    }
  }

  /**
   * No decision yet: {@code MOVING} or {@code BUSY} (this attempt did nothing), or {@code UNKNOWN}.
   *
   * @param retryAfterMs 0 when the request was only sent to the wrong node
   * @param route the answering node's best knowledge of the owner
   */
  record Retry(Status status, String message, long retryAfterMs, @Nullable Route route)
      implements Answer {
    private static final String NOTHING_CHARGED =
        ", nothing charged by this attempt; resend the same key";

    /** The message of a {@code moving} or {@code busy} answer; {@code reason} begins with which. */
    public static String nothingCharged(String reason) {
      return reason + NOTHING_CHARGED;
    }

    /** The message for a read, whose caller would take "nothing charged" for the answer. */
    public static String forRead(String message) {
      return message.replace(NOTHING_CHARGED, ", so nothing could be read");
    }
  }

  /**
   * Nothing changed, and no client resends it: {@code MISMATCH}, {@code NO_LIMIT}, {@code
   * NOT_FOUND}, {@code TOO_OLD}, {@code INVALID}, {@code UNAUTHORIZED} or {@code FORBIDDEN}.
   *
   * @param meter the one that no limit caps, if that is the reason
   */
  record Refused(Status status, String message, @Nullable String meter) implements Answer {
    public Refused(Status status, String message) {
      this(status, message, null);
    }
  }

  /**
   * @param decidedAtMs the refund's own, which names the periods that count it
   * @param returned for each of the workspace's own limits that counted the work, how much of it
   *     was of the period that still ran, and so gave room back. It is null for a refund from
   *     before release 0.8.0.
   */
  record Refunded(
      Amounts amounts, long decidedAtMs, boolean replayed, @Nullable Map<String, Long> returned)
      implements Answer {
    public Refunded(Amounts amounts, long decidedAtMs, boolean replayed) {
      this(amounts, decidedAtMs, replayed, null);
    }

    public Refunded returning(Map<String, Long> room) {
      return new Refunded(amounts, decidedAtMs, replayed, room);
    }

    @Override
    public Status status() {
      return Status.REFUNDED;
    }
  }

  record Granted(long amount, long periodStartMs, boolean replayed) implements Answer {
    @Override
    public Status status() {
      return Status.GRANTED;
    }
  }

  /** {@code amount} is what the grant had left. */
  record TakenBack(long amount, boolean replayed) implements Answer {
    @Override
    public Status status() {
      return Status.TAKEN_BACK;
    }
  }

  /** A grant that was given no expiry has the end of its period. */
  record Balance(String key, long amount, long expiresAtMs, long left) {}

  /**
   * The present usage, and how credit, rollover and a waiting change will alter its room if nothing
   * more is spent.
   *
   * @param narrowed the limits whose room may grow as holds of other periods end
   * @param openFromMs when the workspace's suspension ends; 0 if it has none
   * @param openUntilMs when it will be suspended
   */
  record Outlook(
      List<LimitUsage> limits,
      List<RoomAhead> ahead,
      List<String> narrowed,
      long openFromMs,
      long openUntilMs)
      implements Ok {
    public Outlook(List<LimitUsage> limits, List<RoomAhead> ahead) {
      this(limits, ahead, List.of(), 0, NEVER);
    }
  }

  /** {@code expired} has the credit that expired with something left, the latest first. */
  record Balances(List<Balance> grants, List<Balance> expired) implements Ok {
    public Balances(List<Balance> grants) {
      this(grants, List.of());
    }
  }

  /** The result of a read or of a limit change. */
  sealed interface Ok extends Answer {
    @Override
    default Status status() {
      return Status.OK;
    }
  }

  sealed interface LineItems extends Ok permits FeedPage, HistoryPage {}

  /** Plans, or a workspace's own settings. */
  sealed interface OfCustomers extends Ok permits WorkspaceView, PlanView, PlanList {}

  record Usage(List<LimitUsage> limits) implements Ok {
    /** The rows of two reads, or the first answer that has none. */
    public static Answer joined(Answer first, Answer second) {
      if (!(first instanceof Usage some)) {
        return first;
      }
      return second instanceof Usage more
          ? new Usage(Stream.concat(some.limits.stream(), more.limits.stream()).toList())
          : second;
    }
  }

  record Limit(String name, LimitSpec spec, long size, long version) implements Ok {}

  record Limits(List<Limit> limits) implements Ok {}

  record Grant(String name, String key, long amount, long periodStartMs) {}

  record Grants(List<Grant> grants) implements Ok {}

  /**
   * {@code limits}: those in whose current period it takes room; null unless they were asked for.
   * Likewise {@code reported}, which its expiry would bill, and is 0 on the meter of a concurrent
   * limit.
   */
  record OpenHold(
      String key,
      Amounts amounts,
      long decidedAtMs,
      long expiresAtMs,
      @Nullable List<String> limits,
      @Nullable Amounts reported) {
    public OpenHold(
        String key,
        Amounts amounts,
        long decidedAtMs,
        long expiresAtMs,
        @Nullable List<String> limits) {
      this(key, amounts, decidedAtMs, expiresAtMs, limits, null);
    }

    public OpenHold(String key, Amounts amounts, long decidedAtMs, long expiresAtMs) {
      this(key, amounts, decidedAtMs, expiresAtMs, null);
    }
  }

  /** A page, possibly empty; {@code next} is where to go on, or null at the end. */
  record Holds(List<OpenHold> holds, @Nullable Position next) implements Ok {}

  /** A page, possibly empty; {@code next} is where to go on, or null at the end. */
  record Workspaces(
      List<String> names, List<String> deleted, @Nullable Position next, List<PurgedSpan> purged)
      implements Ok {
    public Workspaces(List<String> names, List<String> deleted, @Nullable Position next) {
      this(names, deleted, next, List.of());
    }

    public Workspaces(List<String> names, @Nullable Position next) {
      this(names, List.of(), next);
    }

    /** All that may have usage to invoice. */
    public List<String> withDeleted() {
      return Stream.concat(names.stream(), deleted.stream()).toList();
    }
  }

  /**
   * One range's part of one limit's current period. At home, {@code free} is the pool.
   *
   * @param used with overage, since only home knows how much of that has found room since
   */
  record Share(String limit, long free, long used) {}

  /** {@code next} is the first position of the workspace's next range, or null. */
  record Allotments(long range, List<Share> shares, @Nullable Position next) implements Ok {}

  record Subject(String name, List<LimitUsage> usage) {}

  /** A page, possibly empty; {@code next} is where to go on, or null at the end. */
  record Subjects(List<Subject> subjects, @Nullable Position next) implements Ok {}

  /**
   * @param name null if its last work or override is from before release 0.8.0, which kept no name
   * @param overrides its own sizes, by limit
   */
  record Member(@Nullable String name, List<LimitUsage> usage, Map<String, Long> overrides) {}

  /** A page, possibly empty, with the subject's own overrides; {@code next} is null at the end. */
  record Members(List<Member> members, Map<String, Long> subjectOverrides, @Nullable Position next)
      implements Ok {}

  /**
   * The request goes on at another range, and has charged nothing so far. Only a router sees this.
   */
  record Onward(long offset) implements Ok {}

  record Ticket(long number) implements Ok {}

  /** A time that the range has logged since the request came; 0 until the cluster has format 6. */
  record Time(long timeMs) implements Ok {}

  /** One voter's word. It takes {@code majority} of them with the same {@code roster}. */
  record Confirmation(long voter, long roster, int majority) implements Ok {}

  record Routes(List<Route> routes) implements Ok {}
}
