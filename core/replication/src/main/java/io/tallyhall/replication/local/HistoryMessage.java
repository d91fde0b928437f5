package io.tallyhall.replication.local;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.raft.History;
import io.tallyhall.replication.state.RangeSignature;
import java.util.List;

/** What two nodes say to compare their histories; see {@link HistoryCheck}. */
sealed interface HistoryMessage {
  /** An entry in that group's log. */
  record Claim(long group, History.Mark mark) {
    void write(ByteWriter out) {
      mark.write(out.fixed64(group));
    }

    static Claim read(ByteReader in) {
      return new Claim(in.fixed64(), History.Mark.read(in));
    }
  }

  /** By this a group is judged once another range has taken its place. */
  record Signed(long group, RangeSignature last) {
    void write(ByteWriter out) {
      last.write(out.fixed64(group));
    }

    static Signed read(ByteReader in) {
      return new Signed(in.fixed64(), RangeSignature.read(in));
    }
  }

  /**
   * @param number rises with each question of the asker's run
   * @param accuses the asker takes the receiver for a rival, which may not know of that
   * @param claims each replica's last commit, and the signatures after it
   */
  record Question(
      long askerRun, long number, boolean accuses, List<Claim> claims, List<Signed> signed)
      implements HistoryMessage {}

  /**
   * @param run the sender's
   * @param refuted the claims in whose place the sender has committed another entry
   * @param earlier its last commit in each group where that is too early to judge a claim by
   * @param confirmed the groups whose last commit is in its own history, as far as any node can
   *     tell
   * @param endedOtherwise those whose place a range has taken that knows no such signature
   * @param lanes the identities of the sender's node
   */
  record Answer(
      long askerRun,
      long number,
      long run,
      List<Claim> refuted,
      List<Claim> earlier,
      List<Long> confirmed,
      List<Long> endedOtherwise,
      List<Long> lanes)
      implements HistoryMessage {}

  default byte[] encode() {
    var out = new ByteWriter();
    switch (this) {
      case Question m ->
          out.bool(false)
              .fixed64(m.askerRun())
              .varint(m.number())
              .bool(m.accuses())
              .list(m.claims(), Claim::write)
              .list(m.signed(), Signed::write);
      case Answer m -> {
        out.bool(true).fixed64(m.askerRun()).varint(m.number()).fixed64(m.run());
        out.list(m.refuted(), Claim::write).list(m.earlier(), Claim::write);
        for (List<Long> ids : List.of(m.confirmed(), m.endedOtherwise(), m.lanes())) {
          out.list(ids, (id, to) -> to.fixed64(id));
        }
      }
    }
    return out.toArray();
  }

  static HistoryMessage decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    return in.bool()
        ? new Answer(
            in.fixed64(),
            in.varint(),
            in.fixed64(),
            in.list(Claim::read),
            in.list(Claim::read),
            in.list(ByteReader::fixed64),
            in.list(ByteReader::fixed64),
            in.list(ByteReader::fixed64))
        : new Question(
            in.fixed64(), in.varint(), in.bool(), in.list(Claim::read), in.list(Signed::read));
  }
}
