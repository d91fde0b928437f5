# 0.9.0 at its limits, on separate machines

## The questions

One machine cannot cut a machine's power, and cannot hold hundreds of nodes or 2,000,000 requests a second. So these need separate machines:

1. On 129 full machines of one core, does a repair still cost ranges their leaders, and what does `status` say meanwhile? Is everything decided at 60% of that load? [Release 0.8.0](last-visits-of-0.8.md) left 7,717 calls undecided there.
2. Is everything decided on 200 servers under `brief.json`, when one loses power during the split and a zone is then cut off?
3. On 24 servers, is everything decided when every caller sends HTTP batches and a zone is cut off for 10 s, and are waits normal 5 s later?
4. After a power cut of all 24, is the backlog gone within 12 s of their start, with nothing undecided?
