# A kill lost the input of calls that had ended with their usage

**Found by** a model that tested the clients on real processes.

**How it showed.** Ten calls had each given a usage of 1,000 input tokens, and a kill 3 s later billed none. It took a reply of one token or one chunk, an embedding, or a usage beside an empty choice.

**Cause.** Such a usage might have been the first of several, so its input stayed an estimate until the scope ended.

**Fix.** The only doubt is whether a part will turn out cached. So the input is exact at once if the scope has no such meter. It is also exact for a whole reply of one token, an embedding, and a usage that follows its choices' `finish_reason`.

**Cost.** None. With that meter, a usage that looks like a running one stays an estimate (`kill-loses-an-input-that-might-be-cached`). Taking it for final after a silence was not chosen, since a stream that stalls into an outage would then pay for its cached tokens twice.

**Tests.** Two rows of `prices.csv`, each client's tests of models, `test_random_scopes.py` and `kill-loses-exact-usage-of-finished-calls.py`.
