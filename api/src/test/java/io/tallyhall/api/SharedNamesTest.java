package io.tallyhall.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Decoded calls share the names of earlier ones, which must never show. */
class SharedNamesTest {
  private static final Amounts ONE = Amounts.of("tokens", 1);

  @Test
  void callsWithSimilarNamesComeBackAsTheyWere() {
    List<String> workspaces =
        List.of("a-shop", "b-shop", "a-shop2", "é-shop", "s", "w".repeat(255));
    List<Amounts> amounts =
        List.of(
            ONE,
            Amounts.of("token", 2),
            Amounts.of(Map.of("a", 3L, "tokens", 4L)),
            Amounts.of(Map.of("a", 5L, "b", 6L)),
            Amounts.of(Map.of("b", 7L, "tokens", 8L)));
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 2_000; i++) {
      String workspace = workspaces.get(random.nextInt(workspaces.size()));
      String key = (random.nextBoolean() ? "k?" : "ключ") + i;
      Amounts asked = amounts.get(random.nextInt(amounts.size()));
      Request.Decide sent = Request.Decide.charge(workspace, key, asked);
      ByteWriter out = new ByteWriter();
      DecideBytes.write(sent, out);

      Request.Decide read = DecideBytes.read(Op.CHARGE, new ByteReader(out.toArray()));

      assertThat(read).isEqualTo(sent).hasSameHashCodeAs(sent);
      assertThat(List.of(read.workspace(), read.key())).containsExactly(workspace, key);
      assertThat(read.amounts().toMap()).isEqualTo(asked.toMap());
      assertThat(read.position()).isEqualTo(Position.of(workspace, key));
    }
  }

  @Test
  void aBadNameIsRefusedEveryTime() {
    for (int i = 0; i < 2; i++) {
      assertRefused("..", new byte[] {'k'}, "tokens", "workspace cannot be");
      assertRefused("shop", new byte[] {'k'}, "Tokens", "each meter");
      assertRefused("shop", new byte[] {'k', 0x7f}, "tokens", "control characters");
      assertRefused("shop", new byte[] {'k', (byte) 0xff}, "tokens", "valid UTF-8");
    }
  }

  @Test
  void halfASurrogatePairIsNotTakenForAQuestionMark() {
    assertThatThrownBy(() -> Request.Decide.charge("shop", "k\ud800", ONE))
        .isInstanceOf(InvalidRequestException.class);

    Position.home("shop\ud800");
    ByteWriter out = new ByteWriter();
    DecideBytes.write(Request.Decide.charge("shop?", "k", ONE), out);
    assertThat(DecideBytes.read(Op.CHARGE, new ByteReader(out.toArray())).workspace())
        .isEqualTo("shop?");
  }

  private static void assertRefused(String workspace, byte[] key, String meter, String message) {
    ByteWriter out = new ByteWriter().string(workspace).bytes(key);
    out.varint(1).string(meter).varint(1).varint(0).bool(false).varint(0);
    assertThatThrownBy(() -> DecideBytes.read(Op.CHARGE, new ByteReader(out.toArray())))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining(message);
  }
}
