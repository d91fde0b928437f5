package io.tallyhall.ledger.command;

import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.Party;
import io.tallyhall.api.Position;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Sizes;
import org.jspecify.annotations.Nullable;

/** The commands about subjects' rows and keys' bindings. */
final class SubjectCommandCodec {
  private SubjectCommandCodec() {}

  static void write(SubjectCommand command, ByteWriter out) {
    switch (command) {
      case SubjectCommand.Bind(Position at, long offset, long untilMs) ->
          CommandCodec.start(Tag.BIND, at, out).varint(offset).varint(untilMs);
      case SubjectCommand.Unpin(Position at) -> CommandCodec.start(Tag.UNPIN, at, out);
      case SubjectCommand.UnpinEnded(Position at) -> CommandCodec.start(Tag.UNPIN_ENDED, at, out);
      case SubjectCommand.ForgetAlert(Position at) ->
          CommandCodec.start(Tag.FORGET_PARTY_ALERT, at, out);
      case SubjectCommand.Tidy(Position at) -> CommandCodec.start(Tag.TIDY, at, out);
      case SubjectCommand.Resize(Position at, SetOverride request, int limit, long startMs) -> {
        request
            .party()
            .write(CommandCodec.start(Tag.OVERRIDE, at, out).string(request.workspace()));
        out.string(request.name()).varint(requireNonNullElse(request.size(), Sizes.UNSET));
        out.fixed64(request.changeId()).string(request.key()).varint(limit).varint(startMs);
      }
    }
  }

  static Command read(Tag tag, Position at, ByteReader in) {
    return switch (tag) {
      case BIND -> new SubjectCommand.Bind(at, in.varint(), in.varint());
      case UNPIN -> new SubjectCommand.Unpin(at);
      case UNPIN_ENDED -> new SubjectCommand.UnpinEnded(at);
      case FORGET_PARTY_ALERT -> new SubjectCommand.ForgetAlert(at);
      case TIDY -> new SubjectCommand.Tidy(at);
      case OVERRIDE ->
          new SubjectCommand.Resize(
              at,
              new SetOverride(
                  in.string(),
                  Party.read(in),
                  in.string(),
                  sizeOrNull(in.varint()),
                  in.fixed64(),
                  in.string(),
                  0),
              in.upTo(LimitSet.MAX_LIMITS_EVER),
              in.varint());
      default -> throw new AssertionError(tag);
    };
  }

  private static @Nullable Long sizeOrNull(long size) {
    return size == Sizes.UNSET ? null : size;
  }
}
