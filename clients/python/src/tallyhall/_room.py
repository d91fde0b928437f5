"""What a scope's work may use, and when its hold must grow. The scope's lock guards it."""

from tallyhall._answers import Amounts
from tallyhall._prices import Prices, priced


class Room:
    def __init__(self, size: Amounts, step: Amounts, prices: Prices | None) -> None:
        self.size, self._prices = size, prices
        self._step = {meter: amount for meter, amount in step.items() if amount}
        self.need: Amounts = dict.fromkeys(size, 0)
        self.is_growing = self._was_refused = False

    def is_short(self) -> bool:
        return bool(self._step) and any(self.need[meter] > n for meter, n in self.size.items())

    def begin_growth(self) -> Amounts | None:
        """Half a step early. After a refusal, only once more, when the room has run out."""
        if not self._step or self.is_growing or (self._was_refused and not self.is_short()):
            return None
        need, size = self.need, self.size
        early = 0 if self._was_refused else 1
        steps = {
            m: need[m] + n for m, n in self._step.items() if 2 * (size[m] - need[m]) < early * n
        }
        if not (steps or self.is_short()):
            return None
        wanted = priced(self._prices, {m: max(size[m], need[m]) for m in size} | steps)
        self.is_growing = True
        return wanted

    def end_growth(self, size: Amounts | None) -> None:
        self.is_growing, self._was_refused, self.size = False, size is None, size or self.size
