package io.tallyhall.ledger.command;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.MalformedException;
import org.jspecify.annotations.Nullable;

/** The first byte of a command in the log. */
public enum Tag {
  CHARGE(0),
  RESERVE(1),
  VERSION_1_COMMIT(2),
  RELEASE(3),
  EXTEND(4),
  REVIEW(5),
  CLOSE(6),
  VERSION_1_PUT(7),
  VERSION_1_DELETE(8),
  GRANT(9),
  ADOPT(10),
  SETTLE(11),
  GIVE(12),
  RECEIVE(13),
  PUT(14),
  OPEN(15),
  OPEN_KEEPING(95),
  COMMIT(16),
  DELETE(17),
  OWNED_RESERVE(18),
  RECORD(19),
  RESTORE(20),
  MAY_CLAIM(21),
  ROUND(22),
  JUDGE(23),
  COPY(24),
  UPGRADE(25),
  OWE(26),
  EXPECT(94),
  VERSION_5_EXTEND(27),
  REPORT(29),
  FINAL_REPORT(30),
  GROW(31),
  NUMBERED_GROW(176),
  ADD_WORK(32),
  EXTEND_UNTIL(33),
  RENEW(110),
  CHANGE_WORKSPACE(46),
  CHANGE_PLAN(47),
  PUT_OMITTING(70),
  PUT_PLAN_OMITTING(71),
  PLAN_APPLIED(48),
  RENEW_DEFAULT_COPY(150),
  KEEP_DEFAULT_COPY(151),
  PURGE_ROWS(49),
  REFUSE_WAITING_CHANGE(170),
  GRANT_CREDIT(52),
  SETTLE_CREDIT(53),
  BOOK_GRANTS(54),
  /** A prefix to a command on a new key. */
  DETAILS(34),
  BIND(35),
  UNPIN(36),
  UNPIN_ENDED(80),
  TIDY(37),
  OVERRIDE(38),
  LOOK_FOR_ALERTS(58),
  FORGET_ALERTS(59),
  FORGET_PARTY_ALERT(120),
  TELL_PARTIES(175),
  REFUND(56),
  MISS_RECOUNT(160),
  BEGIN_RECOUNT(161),
  END_CLAIMS(162),
  END_HOLDS(163),
  REBUILD(164),
  RESUME(165),
  ADVANCE_WALLETS(90),
  COUNT_WALLETS(91),
  TAKE_BACK(92),
  FOLD_WALLETS(93);

  private static final @Nullable Tag[] BY_CODE = new Tag[256];

  static {
    for (Tag tag : values()) {
      BY_CODE[tag.code] = tag;
    }
  }

  final int code;

  Tag(int code) {
    this.code = code;
  }

  static Tag read(ByteReader in) {
    int code = in.u8();
    Tag tag = BY_CODE[code];
    if (tag == null) {
      throw new MalformedException("no command has the tag " + code);
    }
    return tag;
  }
}
