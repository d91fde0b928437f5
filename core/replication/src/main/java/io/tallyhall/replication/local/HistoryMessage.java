package io.tallyhall.replication.local;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.raft.History;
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

  /**
   * @param number rises with each question of the asker's run
   * @param accuses the asker takes the receiver for a rival, which may not know of that
   * @param claims each replica's last commit, and the signatures after it
   */
  record Question(long askerRun, long number, boolean accuses, List<Claim> claims)
      implements HistoryMessage {}

  /**
   * @param run the sender's
   * @param refuted the claims in whose place the sender has committed another entry
   * @param earlier its last commit in each group where that is too early to judge a claim by
   * @param lanes the identities of the sender's node
   */
  record Answer(
      long askerRun,
      long number,
      long run,
      List<Claim> refuted,
      List<Claim> earlier,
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
              .list(m.claims(), Claim::write);
      case Answer m -> {
        out.bool(true).fixed64(m.askerRun()).varint(m.number()).fixed64(m.run());
        out.list(m.refuted(), Claim::write).list(m.earlier(), Claim::write);
        out.list(m.lanes(), (lane, to) -> to.fixed64(lane));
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
            in.list(ByteReader::fixed64))
        : new Question(in.fixed64(), in.varint(), in.bool(), in.list(Claim::read));
  }
}
