# A restarted node accepted tokens that were revoked while it was down

**Found by** a model, the tester "guards". In 8 restarts of 8 a revoked admin token was allowed charges, or made itself new tokens. It was also a documented limit that
a node that is cut off honoured revoked tokens without end.

**Cause.** A node judged by the copy on its disk, of any age, from the moment its ports opened.

**Fix.** `SettingsTrust` tracks the node's reasons to think its copy current, and `Tokens` answers `busy` when the last is over 10 s old. There are three:

- It leads the directory.
- A peer, asked twice a second in turn, has nothing newer, and says that it trusts its own copy and sees a leader. Only replies count, dated by when the question
  was sent, so what waited in a socket during a pause proves nothing. Without the leader, two nodes cut off together would confirm each other for ever.
- It has seen a leader of some range for 5 s, and heard of nothing newer. That keeps a cluster deciding without its directory, also after all restart.

The directory's reply to a report was no use, since a replica with no leader stands in and answers. A majority of peers was too strict:
two nodes of four can have ranges that decide.

**Cost.** With credentials, a node that is cut off also refuses `status` and `/metrics` to all but `admin.token`. After a restart without the directory, callers
wait 5 s more. Each node makes two more small calls a second. Before format 5 it fetches a peer's copy instead, and believes it. A part of the cluster that has a range's majority
but no directory still honours its copy, so a revocation [waits for it](cut-off-part-honours-revoked-token.md).

**Tests.** `SettingsTrustTest`, on simulated nodes, and `TokensTest`. The seeded simulation has no tokens.
