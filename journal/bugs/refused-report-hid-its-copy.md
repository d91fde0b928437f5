# A refused report hid its copy

**Found by** a model, by reading the clients.

**How it showed.** In the Python and TypeScript clients, a scope's report or extension that has no answer after 0.2 s also goes to another node. If the original was then refused, the call ended `busy`, although the copy could take effect. No wrong bill was seen.

**Fix.** Such a call is now in doubt, and ends `unknown`. It costs nothing else.

**Tests.** The last case of `test_pace.py` and of `pace.test.js`.
