# A stream's reported floor passed its usage

**Found by** a model that compared the floor with real tokenizers. No release had this floor.

**How it showed.** When a hold expired in an outage, a reply of 100 tokens that came in small pieces was billed 225 to 338, in all three clients (`reported-floor-passes-the-usage`).

**Cause.** The floor took each chunk for a token. The `openai` adapters also counted copies of the text beside a delta, and pages that a reply cites, as the model's output. In 0.8.0 that raised the bill of a hang-up.

**Fix.** The floor counts [spaces beside words](../model-of-a-scope.md#what-a-kill-loses). A choice with a delta counts only that, and cited sources count nothing.

**Cost.** A kill loses more of a reply: about half in English, and all in Chinese.

**Tests.** "A server that cuts words into pieces" and "a usage that is ahead of its text" in `prices.csv`, and `texts.json`.
