package io.tallyhall.ledger.command;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.ledger.budget.Proof;
import io.tallyhall.ledger.claims.DenialGrounds;
import io.tallyhall.ledger.limits.Cost;
import org.jspecify.annotations.Nullable;

/**
 * One command of an entry, as the ledger's rules read it. A row is used again for later commands,
 * and a field means something only if this command has it: see {@link Command}.
 */
public final class CommandRow {
  private static final byte[] NO_KEY = new byte[0];

  public Tag tag = Tag.CLOSE;
  public Position position = Position.MIN;
  public int rank;
  public long ttlMs;
  public long untilMs;
  public long call;
  private long fromMs;
  public byte[] key = NO_KEY;
  public String owner = "";
  public boolean keptOpen;
  public Proof proof = Proof.NONE;
  public @Nullable Details details;
  private @Nullable Cost cost;
  private EndedHold.@Nullable Link link;
  private Command.@Nullable Refund refund;

  /** Null unless the command may become a claim. */
  public @Nullable DenialGrounds grounds;

  /** The whole command, if it is about no key. */
  public @Nullable Command other;

  public void read(ByteReader in) {
    Tag first = Tag.read(in);
    grounds = first == Tag.MAY_CLAIM ? DenialGrounds.read(in) : null;
    tag = first == Tag.MAY_CLAIM ? Tag.read(in) : first;
    details = null;
    if (tag == Tag.DETAILS) {
      details = Details.read(in);
      tag = Tag.read(in);
    }
    position = Position.read(in);
    other = null;
    switch (tag) {
      case CHARGE, RECORD, RESERVE, OWNED_RESERVE -> readOnNewKey(in);
      case ADD_WORK -> {
        readOnNewKey(in);
        link = EndedHold.Link.read(in);
      }
      case REPORT -> {
        ttlMs = in.varint();
        cost = Cost.read(in);
      }
      case GROW, NUMBERED_GROW -> {
        call = tag == Tag.GROW ? 0 : in.varint();
        tag = Tag.GROW;
        cost = Cost.read(in);
        proof = Proof.read(in);
      }
      case COMMIT, VERSION_1_COMMIT, FINAL_REPORT -> {
        cost = Cost.read(in);
        keptOpen = in.bool();
        proof = Proof.read(in);
      }
      case EXTEND -> ttlMs = in.varint();
      case EXTEND_UNTIL -> untilMs = in.varint();
      case RENEW -> {
        call = in.varint();
        fromMs = in.varint();
        ttlMs = in.varint();
        cost = in.optional(Cost::read);
      }
      case VERSION_5_EXTEND -> {
        ttlMs = in.varint();
        // Its call's id, which apply never used.
        in.skip(Long.BYTES);
        tag = Tag.EXTEND;
      }
      case REFUND -> refund = KeyCommandCodec.readRefund(position, details, in);
      case RELEASE, REVIEW, CLOSE -> {}
      default -> readOther(in);
    }
  }

  /** What an admission or a record takes, or a command on a hold asks. */
  public Cost cost() {
    return requireNonNull(cost);
  }

  public boolean isReserve() {
    return tag == Tag.RESERVE || tag == Tag.OWNED_RESERVE;
  }

  public boolean isCommit() {
    return tag == Tag.COMMIT || tag == Tag.FINAL_REPORT || tag == Tag.VERSION_1_COMMIT;
  }

  public Command.Commit.Form commitForm() {
    if (tag == Tag.COMMIT) {
      return Command.Commit.Form.PLAIN;
    }
    return tag == Tag.FINAL_REPORT
        ? Command.Commit.Form.FINAL_REPORT
        : Command.Commit.Form.VERSION_1;
  }

  public Command toCommand() {
    if (other != null) {
      return other;
    }
    return grounds == null ? onKey() : new Command.MayClaim(onKey(), grounds);
  }

  /** Without the leave to become a claim. */
  public Command.OnKey onKey() {
    return switch (tag) {
      case CHARGE -> new Command.Admit(position, rank, cost(), 0, NO_KEY, "", proof, details);
      case RESERVE, OWNED_RESERVE ->
          new Command.Admit(position, rank, cost(), ttlMs, key, owner, proof, details);
      case RECORD -> new Command.RecordWork(position, rank, cost(), proof, null, details);
      case ADD_WORK -> new Command.RecordWork(position, rank, cost(), proof, link, details);
      case COMMIT, VERSION_1_COMMIT, FINAL_REPORT ->
          new Command.Commit(position, cost(), keptOpen, proof, commitForm());
      case REPORT -> new Command.Report(position, cost(), ttlMs);
      case GROW -> new Command.Grow(position, cost(), call, proof);
      case RELEASE -> new Command.Release(position);
      case EXTEND -> new Command.Extend(position, ttlMs);
      case EXTEND_UNTIL -> new Command.ExtendUntil(position, untilMs);
      case RENEW -> new Command.Renew(position, call, fromMs, ttlMs, cost);
      case REVIEW -> new Command.Review(position);
      case CLOSE -> new Command.Close(position, details);
      case REFUND -> requireNonNull(refund);
      default -> throw new AssertionError(tag + " is about no key");
    };
  }

  private void readOnNewKey(ByteReader in) {
    rank = in.upTo(Integer.MAX_VALUE);
    cost = Cost.read(in);
    if (isReserve()) {
      ttlMs = in.varint();
      key = in.bytes();
      owner = tag == Tag.OWNED_RESERVE ? in.string() : "";
    }
    proof = Proof.read(in);
  }

  private void readOther(ByteReader in) {
    other = CommandCodec.read(tag, position, in);
    if (grounds != null) {
      throw new MalformedException("only a command about a key may become a claim");
    }
  }
}
