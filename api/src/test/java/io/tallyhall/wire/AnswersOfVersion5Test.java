package io.tallyhall.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Party;
import io.tallyhall.api.Status;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What version 5 adds to a denial and a look-up, and that a client of 0.7.0 is spared it. */
class AnswersOfVersion5Test {
  private static final Amounts EIGHT = Amounts.of("t", 8);

  @Test
  void aDenialCarriesItsWait() {
    Answer.Denied denied = new Answer.Denied(1, "l", 2, false);
    for (Answer.Denied plain : List.of(denied, denied.naming("ann", null).asReplay())) {
      assertAdds("bce807", plain, plain.withWait(1_000L));
    }
  }

  @Test
  void aLookUpCarriesAnOpenHoldsTotals() {
    var hold = new Answer.HoldView(HoldState.OPEN, 9);
    var found = new Answer.Found(Status.ALLOWED, Amounts.of("t", 5), 3, hold, Amounts.NONE);
    for (Answer.Found plain : List.of(found, found.by(Party.of("ann")))) {
      assertAdds("bd01017408", plain, plain.reporting(EIGHT));
    }
  }

  @Test
  void aListOfGrantsCarriesExpiredCredit() {
    var live = List.of(new Answer.Balance("k", 4, 5, 3));
    var expired = List.of(new Answer.Balance("e", 9, 2, 1));
    assertAdds("d3010165090201", new Answer.Balances(live), new Answer.Balances(live, expired));
  }

  @Test
  void aHelloSaysWhetherItWantsWaits() {
    for (Hello hello : List.of(Hello.of("t", true), Hello.of("", true), Hello.of("t"))) {
      byte[] frame = hello.toFrame();
      assertThat(Hello.read(frame, 4, frame.length - 4)).isEqualTo(hello);
    }
  }

  private static void assertAdds(String prefix, Answer plain, Answer full) {
    byte[] old = bytesOf(plain, Hello.OLDEST_VERSION);
    assertThat(bytesOf(full, Hello.OLDEST_VERSION)).isEqualTo(old);
    byte[] bytes = bytesOf(full, Hello.VERSION);
    assertThat(HexFormat.of().formatHex(bytes)).isEqualTo(prefix + HexFormat.of().formatHex(old));
    assertThat(AnswerCodec.read(new ByteReader(bytes))).isEqualTo(full);
  }

  private static byte[] bytesOf(Answer answer, int version) {
    ByteWriter out = new ByteWriter();
    AnswerCodec.write(answer, version, out);
    return out.toArray();
  }
}
