package io.tallyhall.ledger.state;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.AccountCodec;
import io.tallyhall.ledger.command.Hold;
import io.tallyhall.ledger.command.RecordSink;
import java.util.Iterator;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives the piece that has the next byte. */
public final class ImageReader implements Supplier<ByteReader> {
  /** Reads the items whose bytes differ in an image of an earlier version. */
  public interface EarlierItems {
    Account readAccount(Supplier<ByteReader> pieces, RecordSink records, long nowMs);

    Hold readHold(LedgerState ledger, ByteReader in);
  }

  private final LedgerState into;
  private final @Nullable EarlierItems earlier;
  private final Consumer<Account> onAbsorbed;
  private final Iterator<byte[]> rest;
  private ByteReader current = new ByteReader(new byte[0]);

  /** {@code onAbsorbed} gets each home that has just taken in a holder of its workspace. */
  public ImageReader(
      LedgerState into,
      @Nullable EarlierItems earlier,
      Consumer<Account> onAbsorbed,
      Iterator<byte[]> rest) {
    this.into = into;
    this.earlier = earlier;
    this.onAbsorbed = onAbsorbed;
    this.rest = rest;
  }

  Account account() {
    return earlier == null
        ? AccountCodec.read(this, into.timeMs())
        : earlier.readAccount(this, into.records(), into.timeMs());
  }

  /** Accounts come first in an image. */
  Account accountAt(Position slot) {
    Account account = into.accounts().at(slot, (int) slot.keyLow());
    if (account == null) {
      throw new MalformedException("an item of an image has no account");
    }
    return account;
  }

  void absorbedInto(Account home) {
    onAbsorbed.accept(home);
  }

  LedgerState into() {
    return into;
  }

  Hold hold() {
    return earlier == null ? Hold.read(get()) : earlier.readHold(into, get());
  }

  @Override
  public ByteReader get() {
    while (current.remaining() == 0 && rest.hasNext()) {
      current = new ByteReader(rest.next());
    }
    return current;
  }
}
