package io.tallyhall.client;

import io.tallyhall.api.Amounts;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets the scopes that have {@link ScopeTerms#uncheckedAfter} run while no decision comes.
 *
 * @param atMost caps the work in this process that no limit has checked and that is not billed yet
 * @param folder keeps their bills, unless there is a function
 * @param function takes each bill for {@link TallyhallClient#settle}, on a thread of its own
 */
public record Unchecked(
    Amounts atMost, @Nullable Path folder, @Nullable Consumer<String> function) {
  public Unchecked {
    if (atMost.isEmpty()) {
      throw new IllegalArgumentException("atMost must name a meter");
    } else if ((folder == null) == (function == null)) {
      throw new IllegalArgumentException("the spool must be a folder or a function");
    }
  }

  public static Unchecked keptIn(Path folder, Amounts atMost) {
    return new Unchecked(atMost, folder, null);
  }

  public static Unchecked handedTo(Consumer<String> function, Amounts atMost) {
    return new Unchecked(atMost, null, function);
  }
}
