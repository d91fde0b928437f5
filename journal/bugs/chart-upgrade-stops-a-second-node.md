# An upgrade of the chart stopped a node beside a dead one

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** With the first pod's machine dead, Kubernetes' own controller restarted the other two, and no node decided for 4.2 s.

**Cause.** With parallel pods, the controller waits only for those of a higher number.

**First fix.** The chart looked at the pods, and refused such an upgrade. A node that died once the restarts had begun was still not waited for.

**Not chosen.** Ordered pods would never start, since no node is ready alone. A hook that asks `status` would need a token in the cluster.
A `preStop` hook could wait for the earlier pods' ports without one. It cannot tell an upgrade from an uninstall or a stop of all nodes, which would then hang for the whole grace period. A pod also leaves its service before the hook runs. It was not built, since we have no kubelet to try it on.

**Tried.** Under the API server and controller of Kubernetes 1.34, with processes for pods, the first pod's machine died just as the last pod was stopped. The controller stopped the second pod 21 s later. With the feature gate `MaxUnavailableStatefulSet` on, it had stopped no other after 70 s.
So that gate is the fix, and only a cluster's operator can turn it on. The chart needs no change for it, since the API server then sets `maxUnavailable: 1` itself.

**Second fix.** The check in the chart is gone again, with `upgradeBesideUnreadyPod`. The pods now change only when they are deleted, and `deploy/chart/restart` deletes each once all the others are ready.
That also frees the pods' probe for [load balancers](../stalls.md#a-probe-for-load-balancers). It costs the operator one more command.

**Test.** `test_a_restart_waits_for_an_earlier_pod_that_has_died` runs the script against a stand-in for `kubectl`.
