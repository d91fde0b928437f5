# Checks of 0.8: logs, proxies, scopes and invoices

A model that had not written these parts read them, and then used them on real processes as an operator would.

## What it found

| Find | How it showed | Outcome |
|---|---|---|
| One line stopped `bill-log` for good | Half a surrogate pair in a label or a refund's key could not be written to the state folder. A label's name of 9,000 characters had the node refuse the whole batch. Either way nothing was billed, not even the good lines beside it. | Every field is now checked by the API's own rules before the line is stored. |
| Two ids shared a key | Ids that differed only in half a surrogate pair had the same hash. It said that 4 lines were billed, and 3 were. | Such an id is rejected. |
| A good time was rejected | Without quotes, `1800000000.000` was read back as `1.8E+9`. That hits one line in 10,000. | The zeros are kept. |
| A mistyped log billed nothing, and exited 0 | A state folder that a service manager had made counted as one in use. | Only a folder with progress does. |
| `--rotated` with a folder matched nothing | It was taken as a pattern for the folder's own name, and `/` gave a stack trace. | It is refused. |
| The manual's advice for `too_old` billed twice | It said to bill a line again if the feed lacks its key. By the manual's own words, the feed forgets a row with its key. | It now asks for the reader's own copy of the feed. |
| A restore dropped billed lines, and the manual did not say so | 7 of 10 lines were billed afterwards, since the command had passed the other 3. | The manual has the steps, which gave 10 of 10. They are done by hand. |
| A user could name the subject | nginx takes `$remote_user` from the request, and checks it only under `auth_basic`. This was found by reading. | The shipped log's comment says what to log instead. |
| A live Python generator in `yield from` was stopped after a minute | None of its variables changes. | It gets 15 minutes, as other work that cannot be watched does. |

The last is narrowed and not closed. A loop such as `while True: yield queue.get()` changes no variable either, and has an expected-to-fail test. Its work is still billed.
Only `sys.monitoring` reports that a generator has resumed, and Python 3.11 lacks it. Finding the inner generator through the collector would walk the whole heap, and would not see into a list's iterator.

## Refunds behind Traefik

Traefik billed a request if the application stopped between its check and the request. Its log could refund that, if it showed that nothing had been sent.

| Sign | Outcome |
|---|---|
| `OriginStatus` is 502 | An application that reads a request and dies gives that too, and so does one that answers 502. A user could be served for free. |
| `RetryAttempts` is above 0 | Traefik retries only if it has sent nothing. But the last try is as unclear as before, and Traefik 3.7.1 logged 0 after our retries. |
| A key is logged, and no origin has answered | A user who fails to sign in can send any `Tallyhall-Key`. |
| **A retry, and a rate limit of one for each key behind it** | Chosen. The second try is always refused, so a 429 that is not the origin's, after a server was chosen, means that nothing was sent. |

If the rate limit had forgotten the key, the second try would go on, and the line would refund nothing. So its period can never make a served request free. The cost is that these few users get 429, and not 502.

We stopped and started the application about once a second for 30 s, under six users. It read 3,762 requests, and 3,842 were charged. The log refunded 44, none of which it had read.
The other 36 had been written to connections that the kernel had accepted, and that the application closed unread. No proxy can tell those from requests that were read, and the manual now says so. A body of 30 MB, a stream of events and an upgraded connection all pass the retry.

## What held

- Real nginx with two workers and real logrotate ran for 90 s, with 34 rotations, users who hung up, and an application that kept stopping. Two copies of `bill-log` were killed 32 times, and one lost its state folder at random. The application read 6,258 requests, and 6,258 lines were billed. 844 charges were withdrawn, and the 8 that stayed beyond those read equal the connections that were reset.
- Each line was billed once after failed writes to the state folder, after a log was emptied and grew past its old size, after a rotated file's inode got other lines, and from files with a BOM, CRLF or two gzip members. A suspended workspace's lines were billed. A deleted one's were named, and held up no others.
- In 300 random stories of grants, charges, holds, records and refunds within one period, `overage` was exactly the work that neither the size nor credit had paid for. Eight more stories had take-backs, an expiry and replaced limits.
- The webhook ignored a `Retry-After` that was negative, a word, a fraction or on a redirect. It kept a date and a number, took 400 digits without harm, and sent at once to a new URL.
- In Chromium, grants with ids such as `..`, `#12/a?b=%2F+c` and HTML were made once and shown as text, and the first two were taken back. A plain grant's id still replayed in a later period, and after its limit was replaced.
- In a cluster of one new node and two of 0.7.0, the old and new Java and Python clients and the new TypeScript client all ran scopes and got denials. A node of 0.7.0 gives no wait, so until the upgrade ends, a missing wait does not mean that none helps.

A backlog of 1 GiB, a stalled workspace and a revoked token were not run. Their code and unit tests were read.
