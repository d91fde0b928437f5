package io.tallyhall.raft;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.raft.Message.Accepted;
import io.tallyhall.raft.Message.Append;
import io.tallyhall.raft.Message.Asleep;
import io.tallyhall.raft.Message.Handover;
import io.tallyhall.raft.Message.Nomination;
import io.tallyhall.raft.Message.Offer;
import io.tallyhall.raft.Message.Question;
import io.tallyhall.raft.Message.Rejected;
import io.tallyhall.raft.Message.Report;
import io.tallyhall.raft.Message.Sleep;
import io.tallyhall.raft.Message.Succession;
import io.tallyhall.raft.Message.TimeAnswer;
import io.tallyhall.raft.Message.TimeQuestion;
import io.tallyhall.raft.Message.VoteReply;
import io.tallyhall.raft.Message.VoteRequest;
import io.tallyhall.raft.Message.Witnessed;

/** The wire form of a {@link Message}: a tag, then its fields in order. The frame is versioned. */
final class MessageCodec {
  private static final int APPEND = 0;
  private static final int ACCEPTED = 1;
  private static final int REJECTED = 2;
  private static final int VOTE_REQUEST = 3;
  private static final int VOTE_REPLY = 4;
  private static final int HANDOVER = 5;
  private static final int QUESTION = 6;
  private static final int REPORT = 7;
  private static final int OFFER = 10;
  private static final int WITNESSED = 11;
  private static final int TIME_QUESTION = 12;
  private static final int TIME_ANSWER = 13;
  private static final int SLEEP = 14;
  private static final int ASLEEP = 15;
  private static final int NOMINATION = 16;
  private static final int SUCCESSION = 17;
  private static final int REPORT_WITH_COMMIT = 18;

  /** From cluster format 6: the signer of an append, and then the message that has the append. */
  private static final int SIGNED = 19;

  /** A run, and then a report. */
  private static final int RESUMED = 20;

  private MessageCodec() {}

  static void write(Message message, ByteWriter out) {
    if (message.unwrapped() instanceof Append append && append.signer() != History.UNSIGNED) {
      out.u8(SIGNED).fixed64(append.signer());
    }
    switch (message) {
      case Append m -> writeAppend(m, out.u8(APPEND));
      case Offer m -> {
        writeAppend(m.append(), out.u8(OFFER));
        out.varint(m.stored()).varint(m.last()).fixed64(m.leaderMillis());
      }
      case Witnessed m -> out.u8(WITNESSED).varint(m.term()).varint(m.last()).bool(m.recent());
      case TimeQuestion m -> writeTimeQuestion(m, out.u8(TIME_QUESTION));
      case TimeAnswer m -> {
        writeTimeQuestion(m.question(), out.u8(TIME_ANSWER));
        out.fixed64(m.millis());
      }
      case Accepted m -> writeAccepted(m, out.u8(ACCEPTED));
      case Sleep m -> {
        writeAppend(m.heartbeat(), out.u8(SLEEP));
        out.fixed64(m.run());
      }
      case Asleep m -> {
        writeAccepted(m.accepted(), out.u8(ASLEEP));
        out.fixed64(m.run());
      }
      case Rejected m -> {
        out.u8(REJECTED).varint(m.term()).varint(m.round()).fixed64(m.incarnation());
        m.hint().write(out);
        out.bool(m.counts());
      }
      case VoteRequest m -> {
        m.last().write(out.u8(VOTE_REQUEST).varint(m.term()).fixed64(m.incarnation()));
        out.bool(m.preVote());
      }
      case VoteReply m -> {
        out.u8(VOTE_REPLY).varint(m.term()).fixed64(m.candidateIncarnation());
        out.bool(m.granted()).bool(m.preVote());
      }
      case Handover m -> writeHandover(m, out.u8(HANDOVER));
      case Nomination m -> out.u8(NOMINATION).varint(m.term());
      case Succession m -> {
        writeHandover(m.handover(), out.u8(SUCCESSION));
        out.u8(m.transferTicks()).bool(m.offered());
      }
      case Question m -> writeQuestion(m, out.u8(QUESTION));
      case Report m -> {
        if (m.resumedRun() != 0) {
          out.u8(RESUMED).fixed64(m.resumedRun());
        }
        boolean hasCommit = !m.committed().equals(LogId.NONE);
        writeQuestion(
            m.question(), out.u8(hasCommit ? REPORT_WITH_COMMIT : REPORT).varint(m.term()));
        m.last().write(out.fixed64(m.recoveringRun()).bool(m.damaged()));
        if (hasCommit) {
          m.committed().write(out);
        }
        m.settled().write(out);
        m.latest().write(out);
      }
    }
  }

  static Message read(ByteReader in) {
    int tag = in.u8();
    return tag == SIGNED ? read(in.fixed64(), in.u8(), in) : read(History.UNSIGNED, tag, in);
  }

  private static Message read(long signer, int tag, ByteReader in) {
    return switch (tag) {
      case APPEND -> readAppend(signer, in);
      case OFFER -> new Offer(readAppend(signer, in), in.varint(), in.varint(), in.fixed64());
      case WITNESSED -> new Witnessed(in.varint(), in.varint(), in.bool());
      case TIME_QUESTION -> readTimeQuestion(in);
      case TIME_ANSWER -> new TimeAnswer(readTimeQuestion(in), in.fixed64());
      case ACCEPTED -> readAccepted(in);
      case SLEEP -> new Sleep(readAppend(signer, in), in.fixed64());
      case ASLEEP -> new Asleep(readAccepted(in), in.fixed64());
      case REJECTED ->
          new Rejected(in.varint(), in.varint(), in.fixed64(), LogId.read(in), in.bool());
      case VOTE_REQUEST -> new VoteRequest(in.varint(), in.fixed64(), LogId.read(in), in.bool());
      case VOTE_REPLY -> new VoteReply(in.varint(), in.fixed64(), in.bool(), in.bool());
      case HANDOVER -> readHandover(in);
      case NOMINATION -> new Nomination(in.varint());
      case SUCCESSION -> new Succession(readHandover(in), in.u8(), in.bool());
      case QUESTION -> readQuestion(in);
      case REPORT, REPORT_WITH_COMMIT -> readReport(0, tag, in);
      case RESUMED -> readReport(in.fixed64(), in.u8(), in);
      default -> throw new MalformedException("no Raft message has the tag " + tag);
    };
  }

  private static Report readReport(long resumedRun, int tag, ByteReader in) {
    return new Report(
        in.varint(),
        readQuestion(in),
        in.fixed64(),
        resumedRun,
        in.bool(),
        LogId.read(in),
        tag == REPORT ? LogId.NONE : LogId.read(in),
        Membership.read(in),
        Membership.read(in));
  }

  private static void writeAccepted(Accepted reply, ByteWriter out) {
    out.varint(reply.term()).varint(reply.round()).fixed64(reply.incarnation());
    out.varint(reply.index()).bool(reply.counts());
  }

  private static Accepted readAccepted(ByteReader in) {
    return new Accepted(in.varint(), in.varint(), in.fixed64(), in.varint(), in.bool());
  }

  private static void writeHandover(Handover handover, ByteWriter out) {
    handover.last().write(out.varint(handover.term()).fixed64(handover.successorIncarnation()));
  }

  private static Handover readHandover(ByteReader in) {
    return new Handover(in.varint(), in.fixed64(), LogId.read(in));
  }

  private static void writeQuestion(Question question, ByteWriter out) {
    out.fixed64(question.incarnation()).varint(question.round());
  }

  private static Question readQuestion(ByteReader in) {
    return new Question(in.fixed64(), in.varint());
  }

  private static void writeTimeQuestion(TimeQuestion question, ByteWriter out) {
    out.varint(question.term()).varint(question.number()).varint(question.tick());
  }

  private static TimeQuestion readTimeQuestion(ByteReader in) {
    return new TimeQuestion(in.varint(), in.varint(), in.varint());
  }

  private static void writeAppend(Append append, ByteWriter out) {
    append.previous().write(out.varint(append.term()).varint(append.round()));
    out.list(append.entries(), Entry::write).varint(append.committed());
  }

  private static Append readAppend(long signer, ByteReader in) {
    var append =
        new Append(
            in.varint(), in.varint(), LogId.read(in), signer, in.list(Entry::read), in.varint());
    long expected = append.previous().index();
    for (Entry entry : append.entries()) {
      if (entry.index() != ++expected) {
        throw new MalformedException("entry " + entry.index() + " stands in place of " + expected);
      }
    }
    return append;
  }
}
