package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fields that a PUT has left out, and that so keep their values.
 *
 * @param bits one for each {@link Field}
 */
public record Omitted(int bits) {
  public static final Omitted NONE = new Omitted(0);

  public static Omitted where(Predicate<Field> isLeftOut) {
    int bits = 0;
    for (Field field : Field.values()) {
      bits |= isLeftOut.test(field) ? 1 << field.ordinal() : 0;
    }
    return new Omitted(bits);
  }

  /** The options that the limit does not use, apart from those that are to be turned off. */
  public static Omitted unusedBy(PlanLimit limit, Field... turnedOff) {
    Map<String, Object> used = limit.toFields();
    return where(field -> used.getOrDefault(field.toString(), field.off()).equals(field.off()))
        .but(turnedOff);
  }

  public boolean has(Field field) {
    return (bits & 1 << field.ordinal()) != 0;
  }

  public boolean isEmpty() {
    return bits == 0;
  }

  public Omitted but(Field... given) {
    return where(field -> has(field) && !List.of(given).contains(field));
  }

  public Omitted only(Field... kept) {
    return where(field -> has(field) && List.of(kept).contains(field));
  }

  /** The given spec with the earlier one's values for these fields, as far as they fit the rest. */
  public LimitSpec fill(LimitSpec given, LimitSpec earlier) {
    Omitted kept = keptAcross(given, earlier);
    if (!has(Field.ANCHOR)
        && !Objects.equals(given.anchorMs(), earlier.anchorMs())
        && earlier.followsItsAnchorsOffset()) {
      kept = kept.but(Field.TIME_ZONE);
    }
    LimitSpec filled = given;
    for (Field field : Field.values()) {
      filled = kept.has(field) ? copied(field, earlier, filled).orElse(filled) : filled;
    }
    return withLowBalanceOf(earlier, filled);
  }

  /**
   * That option says by itself whether it is left out. Ending it where it is off changes nothing.
   */
  private static LimitSpec withLowBalanceOf(LimitSpec earlier, LimitSpec given) {
    Long own = given.extras().alertBelow();
    boolean keeps = own == null || (own == 0 && earlier.extras().lowBalance() == 0);
    return keeps && given.takesGrants()
        ? given.with(given.extras().withAlertBelow(earlier.extras().alertBelow()))
        : given;
  }

  /** The field, if any, that says what the limit counts and that {@link #fill} cannot keep. */
  @Nullable Field displacedBy(LimitSpec given, LimitSpec earlier) {
    LimitSpec filled = fill(given, earlier);
    Omitted kept = keptAcross(given, earlier);
    return Stream.of(Field.PER, Field.SLIDING)
        .filter(field -> kept.has(field) && copied(field, earlier, filled).isEmpty())
        .findFirst()
        .orElse(null);
  }

  private Omitted keptAcross(LimitSpec given, LimitSpec earlier) {
    return given.period() == earlier.period() ? this : but(Field.EVERY, Field.SLIDING);
  }

  private static Optional<LimitSpec> copied(Field field, LimitSpec from, LimitSpec to) {
    try {
      return Optional.of(field.copy(from, to));
    } catch (InvalidRequestException ruledOut) {
      return Optional.empty();
    }
  }

  public void write(ByteWriter out) {
    out.varint(bits);
  }

  public static Omitted read(ByteReader in) {
    return new Omitted(in.upTo((1 << Field.values().length) - 1));
  }
}
