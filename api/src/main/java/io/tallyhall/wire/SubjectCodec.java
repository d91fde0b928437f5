package io.tallyhall.wire;

import io.tallyhall.api.Answer;
import io.tallyhall.api.ListSubjects;
import io.tallyhall.api.Party;
import io.tallyhall.api.Position;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.Request;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import org.jspecify.annotations.Nullable;

/** Overrides, and reads of subjects' counters. */
final class SubjectCodec implements FeatureCodec {
  // The tags of requests.
  private static final int READ_SUBJECT = 34;
  private static final int LIST_SUBJECTS = 35;
  private static final int SET_OVERRIDE = 36;
  private static final int TAKE_TICKET = 37;

  // The tag of an answer.
  private static final int SUBJECTS = 27;

  @Override
  public boolean write(Request request, ByteWriter out) {
    if (request instanceof ReadSubject r) {
      r.party().write(out.u8(READ_SUBJECT).string(r.workspace()));
      out.optional(r.atMs(), Fields::writeNumber);
    } else if (request instanceof ListSubjects r) {
      r.position().write(out.u8(LIST_SUBJECTS).string(r.workspace()));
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
    if (!(answer instanceof Answer.Subjects page)) {
      return false;
    }
    out.u8(SUBJECTS)
        .list(
            page.subjects(),
            (subject, to) ->
                AnswerCodec.write(new Answer.Usage(subject.usage()), to.string(subject.name())));
    out.optional(page.next(), Position::write);
    return true;
  }

  @Override
  public @Nullable Answer readAnswer(int tag, ByteReader in) {
    return tag == SUBJECTS
        ? new Answer.Subjects(in.list(SubjectCodec::readSubject), in.optional(Position::read))
        : null;
  }

  private static Answer.Subject readSubject(ByteReader in) {
    String name = in.string();
    Answer.Usage usage = LimitCodec.readUsage(in.u8(), in);
    if (usage == null) {
      throw new MalformedException("a subject comes with its usage");
    }
    return new Answer.Subject(name, usage.limits());
  }
}
