# A split by steps

An operator's split of a hot range first cut thirds, and on 24 real servers its worst second took 300 to 3,000 ms ([crews](crews.md)).
It now cuts one slice at a time, and copies it straight to a quick server with room. [Placement](../core/placement.md#splitting) has the rules.
