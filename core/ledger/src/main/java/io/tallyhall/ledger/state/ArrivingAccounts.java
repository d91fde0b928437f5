package io.tallyhall.ledger.state;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.AccountCodec;
import io.tallyhall.ledger.budget.WholeAccount;
import io.tallyhall.ledger.command.RestoreItem.OfAccountPiece;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The first pieces of the accounts that a restore is loading, in order. */
public record ArrivingAccounts(List<OfAccountPiece> pieces) {
  static final ArrivingAccounts NONE = new ArrivingAccounts(List.of());

  /** Gives the ledger the account once this is its last piece. One out of order is a repeat. */
  public ArrivingAccounts with(OfAccountPiece piece, LedgerState ledger) {
    Map<Boolean, List<OfAccountPiece>> own =
        Stream.concat(pieces.stream(), Stream.of(piece))
            .collect(Collectors.partitioningBy(it -> it.workspace().equals(piece.workspace())));
    List<OfAccountPiece> all = requireNonNull(own.get(true));
    if (all.size() != piece.number() + 1
        || ledger.accounts().find(piece.position(), piece.workspace()) != null) {
      return this;
    } else if (!piece.isLast()) {
      return new ArrivingAccounts(Stream.concat(pieces.stream(), Stream.of(piece)).toList());
    }
    Account whole = read(all, ledger.timeMs());
    if (whole != null) {
      Accounts accounts = ledger.accounts();
      Account account =
          accounts.edit(
              accounts.blank(piece.position().firstOfWorkspace(), piece.workspace(), ledger));
      WholeAccount.install(whole, account, ledger.timeMs());
      accounts.measure(account);
    }
    return new ArrivingAccounts(List.copyOf(requireNonNull(own.get(false))));
  }

  /** Null unless they are an account's, since no command may stop a replica. */
  private static @Nullable Account read(List<OfAccountPiece> all, long nowMs) {
    var bytes = new ByteArrayOutputStream();
    all.forEach(piece -> bytes.writeBytes(piece.bytes()));
    ByteReader in = new ByteReader(bytes.toByteArray());
    try {
      return AccountCodec.read(() -> in, nowMs);
    } catch (MalformedException | InvalidRequestException _) {
      return null;
    }
  }
}
