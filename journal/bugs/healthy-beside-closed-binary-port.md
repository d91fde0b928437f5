# Status is healthy beside a closed binary port

This bug is **open**.

**Found by** a model that tested clocks and `status` on real processes.

**How it shows.** One of three nodes cannot be reached on its binary port, as behind a forgotten firewall rule. The other two answer `moving` for about a third of the workspaces. Yet every node is ready, and `status` says `healthy` and names no risk.

**Cause**, from reading the code. Nodes forward calls to the binary port, but `DeadLinks` watches only the heartbeats on the peer port.

**Test.** [Its case](../../testing/known-issues/cases/healthy-beside-closed-binary-port.py) is expected to fail.
