# A trial's folder passes once its ranges have been merged away

**Partly open.** **Found by** seed 72035675 at `212d156e`.

A folder that had run in a copy of the cluster was put back. Its peers found that they had another history of its one range, and kept it out. Then they merged that range into a neighbour.
With nothing left to compare, they and the folder agreed again. It dropped its replica, took a new one and became ready.

**Done.** A rivalry now lasts until the rival restarts, and a node drops no replica while one of its own is disputed. The seed's first start is then kept out.

**Open.** At its second start the folder finds no peer with that range, so it passes for an old disk, and the seed still fails. The trial's key records may then replay if that node leads; the seed stops before it could show that.
A fix would be to forget, before any snapshot is taken, the records of a replica that is dropped without ever having been compared.

Seed 72034984 at `0c435c76` was another leftover of a trial: a new node had heard of a settings version that no real node had, and waited for it for ever. It now waits only for the version that the directory names.
