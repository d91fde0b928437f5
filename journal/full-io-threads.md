# A full I/O thread, and what packets can save

## The problem

On 24 servers at twice the load of `brief-slice.json`, servers fell seconds behind while their I/O threads were full. A connection there has 30 to 100 calls a second, so nearly every call had packets of its own, and no rule could change that.

## What was built

`Relief` gives any connection a pace of 16 to 48 ms while calls queue at a full I/O thread, and widens its window by what that pace gathers.
