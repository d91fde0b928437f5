"""Turns kinds of token into money. The cluster sees only the amounts."""

from collections.abc import Mapping
from dataclasses import dataclass

from tallyhall._answers import MAX_AMOUNT, Amounts, check_amounts


@dataclass(frozen=True)
class Prices:
    """One model's prices, for a scope."""

    meter: str
    version: str
    model: str
    per_million: Amounts

    def cost(self, totals: Amounts) -> int:
        """Rounded up once, so it never falls as the totals rise."""
        millionths = sum(totals.get(kind, 0) * price for kind, price in self.per_million.items())
        if (cost := -(-millionths // 1_000_000)) > MAX_AMOUNT:
            raise ValueError(f"the cost must be at most {MAX_AMOUNT}, not {cost}")
        return cost


class PriceList:
    """What a million of each kind cost, by model, in whole units of the money `meter`."""

    def __init__(self, meter: str, version: str, per_million: Mapping[str, Amounts]) -> None:
        if not (isinstance(meter, str) and isinstance(version, str)):
            raise TypeError(f"meter and version must be text, not {meter!r} and {version!r}")
        for model, prices in per_million.items():
            check_amounts(model, prices)
            if not prices or meter in prices:
                raise ValueError(f"{model} must have prices, and none for {meter} itself")
        self._models = {m: Prices(meter, version, m, dict(it)) for m, it in per_million.items()}

    def of(self, model: str) -> Prices:
        if model not in self._models:
            raise ValueError(f"the model {model!r} has no prices")
        return self._models[model]


def priced(prices: Prices | None, totals: Amounts) -> Amounts:
    """With every kind that has a price, and the money."""
    if not prices:
        return totals
    return {**dict.fromkeys(prices.per_million, 0), **totals, prices.meter: prices.cost(totals)}
