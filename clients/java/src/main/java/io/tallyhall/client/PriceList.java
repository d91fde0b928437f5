package io.tallyhall.client;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.InvalidRequestException;
import java.util.HashMap;
import java.util.Map;

/** What a million of each kind cost, by model, in whole units of a money meter. */
public final class PriceList {
  private final Map<String, Prices> models = new HashMap<>();

  public PriceList(String meter, String version, Map<String, Amounts> perMillion) {
    perMillion.forEach((model, each) -> models.put(model, new Prices(meter, version, model, each)));
  }

  public Prices of(String model) {
    Prices prices = models.get(model);
    if (prices == null) {
      throw new InvalidRequestException("the model '" + model + "' has no prices");
    }
    return prices;
  }
}
