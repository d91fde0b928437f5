# A salvage did not read a removed node that had a range's last copy

**Found by** a model, the tester "disks", on real nodes.

**How it showed.** Three nodes went down and were removed. One was started for the salvage and named in `--url`. Its ranges were called `lost`, and 0 of 100 keys came back.

**Cause.** The command took its nodes from the directory's list of members.

**Fix.** A salvage also asks each address of `--url`. The node's inventory gives its name and its own address, so an alias or a balancer adds no second node. An address that is silent is named. The removed node's log no longer advises emptying its folder while a range lacks a majority.

**Left.** The directory keeps no address of a removed node, so one that `--url` lacks is not found. The command says so whenever it salvaged a range.

**Test.** `HttpClusterAccessTest.aSalvageAsksARemovedNodeThatItIsGivenAndNamesASilentOne`.
