# Three wrong answers about readiness

A node's first readiness tells an operator that the next node may be taken away. The simulation found it given too soon in two ways, and withheld in a third. None lost a charge.

| Seed | What happened | The rule now |
|---|---|---|
| 222 at `b74b6475` | A resumed replica had missed a whole move. The voter that had been removed answered its question with an empty log, and the two made a majority of the old voters. So it counted as caught up with 43 of 50 entries. | A node that has dropped its replica does not count. |
| 72026321 at `029e36fe` | A lane started on a disk from between its admission and its first readiness. It took itself for a joiner, which has nothing to forget, and asked nobody which ranges counted on it. | Only an identity that this process made is a joiner. |
| 72026145 at `029e36fe` | A new learner asked a former voter about the range. That made an empty replica there, which kept the node unready for 30 s, until it was dropped. Each further move could make another. | An empty replica that a question has made, and that has learnt nothing since, holds nothing up. An empty replica counts as missing instead, so it matters if a peer or the directory names this node as a voter. |

Our first guess for the second seed was that one lane had been ready before another, and had fallen behind meanwhile. The fix for that would have been to require all lanes to be caught up at one instant.
A node that is taking copies on many lanes might never reach such an instant. One log line showed that the lane had asked nobody, so we did not build it.

The third rule first applied until the replica had a leader. Seed 72030236 at `a8772c86` showed that to be too lax: the replica had already heard from the range's voters, and was one of them.

`ResumeTest`, `ReadinessTest` and `MoveTest` each have a case, which fails without its fix.
