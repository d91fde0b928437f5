# The brief's sizes on 0.6.0

At `125a082`, the split took 6.8 s on 200 servers, and 2,550 founders formed no cluster. Placement and founding have both been redesigned since, and neither size had run again.

## Does the control plane hold on small machines?

One machine can show the logic, but not what a founding costs real seeds: TLS handshakes on one core, packets that are delayed when hundreds of machines first speak, and three JVMs that start on that core together.
It also cannot cut the power of a machine. So that question needs about 250 machines of one core, with three nodes on each.
