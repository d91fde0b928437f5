# A subject's last period was worked out by local zone rules

Simulation seed 6 of `5d3382b72` read a subject's last period under a replaced limit, and its start was 3 s off. The nodes' zone tables differed by that much.

A subject's counter stores only its period's end. A split gave the new holder the rows, but not the ended period. For a live limit it asks home, but nobody sends a deleted limit's periods, so it used its own calendar. With a larger difference the row was left out.

From cluster format 8, a split or restore gives each holder every period in which a counter can still be read. A holder that was split off under an earlier format lacks them until those counters are gone, within two periods.

**Test.** `ZoneRulesTest.alsoInARangeThatIsSplitOffLater`.
