# 0.6.0 on 24 servers

## The questions

One machine cannot answer these, since its packets cost a fifth as much and its nodes share one host and one disk.
`brief-slice.json` needs 24 servers of four cores and 18 generators to give each server the connections that it has among 200.

1. A server of four cores now has two I/O threads, and no beat while its cores are idle. Does that raise the CPU a decision over 0.5.0's 63 µs?
2. What do the slow calls of the split's seconds wait for?
