package io.tallyhall.client;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Labels;
import io.tallyhall.api.Party;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Rules;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a scope reserves, and how it behaves. Each method returns a copy. */
public final class ScopeTerms {
  private final String workspace;
  private final Amounts amounts;
  private @Nullable String key;
  private Party party = Party.NONE;
  private Labels labels = Labels.NONE;
  private long ttlMs = Rules.DEFAULT_TTL_MS;
  boolean withUsage;
  @Nullable Prices prices;
  Amounts step = Amounts.NONE;

  /** 0 if the scope fails closed. */
  long waitMs;

  private ScopeTerms(String workspace, Amounts amounts) {
    this.workspace = workspace;
    this.amounts = amounts;
  }

  /** Each scope gets a new key, and a time to live of a minute. */
  public static ScopeTerms of(String workspace, Amounts amounts) {
    return new ScopeTerms(workspace, amounts);
  }

  public ScopeTerms withKey(String newKey) {
    return changed(copy -> copy.key = newKey);
  }

  public ScopeTerms by(Party newParty) {
    return changed(copy -> copy.party = newParty);
  }

  public ScopeTerms labelled(Labels newLabels) {
    return changed(copy -> copy.labels = newLabels);
  }

  public ScopeTerms withTtl(Duration ttl) {
    return changed(copy -> copy.ttlMs = ttl.toMillis());
  }

  /** With reads for {@link Reservation#usage}. */
  public ScopeTerms andUsage() {
    return changed(copy -> copy.withUsage = true);
  }

  /** The work may run without a decision once it has waited this long. See {@link Unchecked}. */
  public ScopeTerms uncheckedAfter(Duration wait) {
    Rules.check(wait.toMillis() > 0, "uncheckedAfter must be 1 ms or more");
    return changed(copy -> copy.waitMs = wait.toMillis());
  }

  /** Adds a money meter, and the labels {@code model} and {@code price_version}. */
  public ScopeTerms priced(Prices newPrices) {
    return changed(copy -> copy.prices = newPrices);
  }

  /** Grows the hold in such steps as the work needs, and stops the work if it cannot. */
  public ScopeTerms growingBy(Amounts newStep) {
    return changed(copy -> copy.step = newStep);
  }

  Amounts withMoney(Amounts totals) {
    return prices == null ? totals : prices.applyTo(totals);
  }

  Decide reserve() {
    if (key != null && waitMs > 0) {
      throw new InvalidRequestException(
          "a scope with a key of yours cannot run unchecked: two tries might run");
    }
    String itsKey = key == null ? TallyhallClient.newKey(party) : key;
    Amounts reserved = withMoney(amounts);
    Rules.check(
        step.toMap().keySet().stream().allMatch(reserved::has),
        "growingBy can name only meters that the work counts");
    Map<String, String> all = new HashMap<>(labels.toMap());
    if (prices != null) {
      prices.checkNotIn(amounts.atLeast(step));
      all.putAll(Map.of("model", prices.model(), "price_version", prices.version()));
    }
    return Decide.reserve(workspace, itsKey, reserved, ttlMs).by(party).labelled(Labels.of(all));
  }

  private ScopeTerms changed(Consumer<ScopeTerms> change) {
    ScopeTerms copy = new ScopeTerms(workspace, amounts);
    copy.key = key;
    copy.party = party;
    copy.labels = labels;
    copy.ttlMs = ttlMs;
    copy.withUsage = withUsage;
    copy.waitMs = waitMs;
    copy.prices = prices;
    copy.step = step;
    change.accept(copy);
    return copy;
  }
}
