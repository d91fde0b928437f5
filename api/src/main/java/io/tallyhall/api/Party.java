package io.tallyhall.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A workspace's subject, such as a user or a team, and perhaps one of that subject's members. */
public final class Party {
  private static final byte[] NO_NAME = {};
  public static final Party NONE = new Party(NO_NAME, NO_NAME, 0, 0, 0);

  private final byte[] subject;
  private final byte[] member;

  /** The bits of {@code keyHigh} that all the subject's rows and keys share. */
  private final long place;

  private final long subjectHash;
  private final long memberHash;

  private Party(byte[] subject, byte[] member, long place, long subjectHash, long memberHash) {
    this.subject = subject;
    this.member = member;
    this.place = place & Position.SUBJECT_BITS;
    this.subjectHash = subjectHash;
    this.memberHash = memberHash;
  }

  public static Party of(String subject) {
    return of(subject, null);
  }

  /** Null leaves a name out. */
  public static Party of(@Nullable String subject, @Nullable String member) {
    return hashed(checked("subject", subject), checked("member", member));
  }

  private static byte[] checked(String field, @Nullable String name) {
    return name == null ? NO_NAME : checked(field, Rules.encode(field, name));
  }

  private static byte[] checked(String field, byte[] name) {
    Rules.checkText(field, name);
    if (name.length <= 2 && name[0] == '.' && name[name.length - 1] == '.') {
      throw new InvalidRequestException(field + " cannot be . or ..");
    }
    return name;
  }

  private static Party hashed(byte[] subject, byte[] member) {
    if (subject.length == 0) {
      Rules.check(member.length == 0, "member needs a subject");
      return NONE;
    }
    long memberHash = member.length == 0 ? 0 : PositionHasher.ofNames(subject, member).fixed64();
    ByteReader hash = PositionHasher.ofNames(subject, NO_NAME);
    return new Party(subject, member, hash.fixed64(), hash.fixed64(), memberHash);
  }

  /** The key's position among those of that subject, whose name need not be valid. */
  static Position among(byte[] subject, Position key) {
    return key.movedBy(hashed(subject, NO_NAME).offsetFrom(key));
  }

  public boolean isNone() {
    return subject.length == 0;
  }

  public @Nullable String subject() {
    return isNone() ? null : new String(subject, UTF_8);
  }

  public @Nullable String member() {
    return member.length == 0 ? null : new String(member, UTF_8);
  }

  /** The subject in UTF-8. It is not a copy, and must not be changed. */
  public byte[] subjectBytes() {
    return subject;
  }

  /** The name of its subject or else of its member, likewise. */
  public byte[] nameBytes(Per level) {
    return level == Per.MEMBER ? member : subject;
  }

  /** The narrowest level that it names. */
  public Per level() {
    if (isNone()) {
      return Per.WORKSPACE;
    }
    return member.length == 0 ? Per.SUBJECT : Per.MEMBER;
  }

  /** Without the names of narrower levels. */
  public Party upTo(Per level) {
    return switch (level) {
      case WORKSPACE -> NONE;
      case SUBJECT ->
          member.length == 0 ? this : new Party(subject, NO_NAME, place, subjectHash, 0);
      case MEMBER -> this;
    };
  }

  /** The reads of the counters of each level that it names, the subject's first. */
  public List<Request> usageReads(String workspace) {
    return Stream.of(Per.SUBJECT, Per.MEMBER)
        .filter(this::names)
        .<Request>map(level -> new ReadSubject(workspace, upTo(level), null))
        .toList();
  }

  public boolean names(Per level) {
    return level().compareTo(level) >= 0;
  }

  /** What {@link Position#movedBy} needs to bring the key to this subject; 0 if it lies there. */
  public long offsetFrom(Position key) {
    return isNone() ? 0 : (key.keyHigh() ^ place) >>> Position.SUBJECT_SHIFT;
  }

  /**
   * Where the counters of the subject or of the member lie.
   *
   * @param rank tells apart the workspaces that have that hash
   */
  public Position rowAt(long workspaceHash, int rank, Per level) {
    return level == Per.MEMBER
        ? new Position(workspaceHash, place | 1, memberHash + rank)
        : new Position(workspaceHash, place, subjectHash + rank);
  }

  /** Where requests about it go. With no subject, that is the workspace's home. */
  public Position positionIn(String workspace) {
    return rowAt(WorkspaceName.of(workspace).hash, 0, Per.SUBJECT);
  }

  public void write(ByteWriter out) {
    out.bytes(subject).bytes(member);
  }

  public static Party read(ByteReader in) {
    byte[] subject = in.bytes();
    byte[] member = in.bytes();
    return hashed(
        subject.length == 0 ? NO_NAME : checked("subject", subject),
        member.length == 0 ? NO_NAME : checked("member", member));
  }

  /** For the log and for holds, so that no replica hashes the names again. */
  public void writeHashed(ByteWriter out) {
    out.bytes(subject).bytes(member).fixed64(place).fixed64(subjectHash);
    if (member.length > 0) {
      out.fixed64(memberHash);
    }
  }

  /** About what {@link #writeHashed} adds to a hold. */
  public int hashedLength() {
    return isNone() ? 0 : subject.length + member.length + 4 * Long.BYTES;
  }

  public static Party readHashed(ByteReader in) {
    byte[] subject = in.bytes();
    byte[] member = in.bytes();
    return new Party(
        subject, member, in.fixed64(), in.fixed64(), member.length == 0 ? 0 : in.fixed64());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Party that
        && Arrays.equals(subject, that.subject)
        && Arrays.equals(member, that.member);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(subject) + Arrays.hashCode(member);
  }

  @Override
  public String toString() {
    return switch (level()) {
      case WORKSPACE -> "no subject";
      case SUBJECT -> "subject " + subject();
      case MEMBER -> "member " + member() + " of subject " + subject();
    };
  }
}
