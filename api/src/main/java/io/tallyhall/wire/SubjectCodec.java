package io.tallyhall.wire;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.ListMembers;
import io.tallyhall.api.ListSubjects;
import io.tallyhall.api.Party;
import io.tallyhall.api.Position;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.Request;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Overrides, and reads of subjects' counters. */
final class SubjectCodec implements FeatureCodec {
  // The tags of requests.
  private static final int READ_SUBJECT = 34;
  private static final int LIST_SUBJECTS = 35;
  private static final int SET_OVERRIDE = 36;
  private static final int TAKE_TICKET = 37;
  private static final int LIST_MEMBERS = 202;

  // The tags of answers.
  private static final int SUBJECTS = 27;
  private static final int MEMBERS = 202;

  @Override
  public boolean write(Request request, ByteWriter out) {
    if (request instanceof ReadSubject r) {
      r.party().write(out.u8(READ_SUBJECT).string(r.workspace()));
      out.optional(r.atMs(), Fields::writeNumber);
    } else if (request instanceof ListSubjects r) {
      r.position().write(out.u8(LIST_SUBJECTS).string(r.workspace()));
      out.varint(r.max());
    } else if (request instanceof ListMembers r) {
      r.subject().write(out.u8(LIST_MEMBERS).string(r.workspace()));
      r.position().write(out);
      out.varint(r.max());
    } else if (request instanceof SetOverride r) {
      r.party().write(out.u8(SET_OVERRIDE).string(r.workspace()));
      out.string(r.name()).optional(r.size(), Fields::writeNumber);
      out.fixed64(r.changeId()).string(r.key()).fixed64(r.ticket());
    } else if (request instanceof Request.TakeTicket r) {
      r.party().write(out.u8(TAKE_TICKET).string(r.workspace()));
    } else {
      return false;
    }
    return true;
  }

  @Override
  public @Nullable Request readRequest(int tag, ByteReader in) {
    return switch (tag) {
      case READ_SUBJECT ->
          new ReadSubject(Fields.readText(in), Party.read(in), in.optional(ByteReader::varint));
      case LIST_SUBJECTS ->
          new ListSubjects(Fields.readText(in), Position.read(in), in.upTo(Integer.MAX_VALUE));
      case LIST_MEMBERS ->
          new ListMembers(
              Fields.readText(in), Party.read(in), Position.read(in), in.upTo(Integer.MAX_VALUE));
      case SET_OVERRIDE ->
          new SetOverride(
              Fields.readText(in),
              Party.read(in),
              in.string(),
              in.optional(ByteReader::varint),
              in.fixed64(),
              Fields.readText(in),
              in.fixed64());
      case TAKE_TICKET -> new Request.TakeTicket(Fields.readText(in), Party.read(in));
      default -> null;
    };
  }

  @Override
  public boolean write(Answer answer, int version, ByteWriter out) {
    if (answer instanceof Answer.Subjects page) {
      out.u8(SUBJECTS).list(page.subjects(), (it, to) -> write(it.usage(), to.string(it.name())));
      out.optional(page.next(), Position::write);
    } else if (answer instanceof Answer.Members page) {
      out.u8(MEMBERS).list(page.members(), SubjectCodec::writeMember);
      writeOverrides(page.subjectOverrides(), out);
      out.optional(page.next(), Position::write);
    } else {
      return false;
    }
    return true;
  }

  private static void write(List<LimitUsage> usage, ByteWriter out) {
    AnswerCodec.write(new Answer.Usage(usage), out);
  }

  private static void writeMember(Answer.Member member, ByteWriter out) {
    out.optional(member.name(), (name, to) -> to.string(name));
    write(member.usage(), out);
    writeOverrides(member.overrides(), out);
  }

  private static void writeOverrides(Map<String, Long> sizes, ByteWriter out) {
    out.list(
        List.copyOf(sizes.entrySet()), (it, to) -> to.string(it.getKey()).varint(it.getValue()));
  }

  @Override
  public @Nullable Answer readAnswer(int tag, ByteReader in) {
    return switch (tag) {
      case SUBJECTS ->
          new Answer.Subjects(
              in.list(each -> new Answer.Subject(each.string(), readUsage(each))),
              in.optional(Position::read));
      case MEMBERS ->
          new Answer.Members(
              in.list(SubjectCodec::readMember), readOverrides(in), in.optional(Position::read));
      default -> null;
    };
  }

  private static Answer.Member readMember(ByteReader in) {
    return new Answer.Member(in.optional(ByteReader::string), readUsage(in), readOverrides(in));
  }

  private static Map<String, Long> readOverrides(ByteReader in) {
    Map<String, Long> sizes = new TreeMap<>();
    in.list(each -> Map.entry(each.string(), each.varint()))
        .forEach(it -> sizes.put(it.getKey(), it.getValue()));
    return sizes;
  }

  private static List<LimitUsage> readUsage(ByteReader in) {
    Answer.Usage usage = LimitCodec.readUsage(in.u8(), in);
    if (usage == null) {
      throw new MalformedException("a subject or member comes with its usage");
    }
    return usage.limits();
  }
}
