# An upgrade of the chart stopped a node beside a dead one

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** With the first pod's machine dead, Kubernetes' own controller restarted the other two, and no node decided for 4.2 s.

**Cause.** With parallel pods, the controller waits only for those of a higher number.

**Fix.** The chart looks at the pods, and refuses such an upgrade. A change of only `nodes` passes, and so does one after a bad image has stopped at the last pod. A node that dies once the restarts have begun is still not waited for.

**Not chosen.** Ordered pods would never start, since no node is ready alone. A hook that asks `status` would need a token in the cluster.
A `preStop` hook could wait for the earlier pods' ports without one. It cannot tell an upgrade from an uninstall or a stop of all nodes, which would then hang for the whole grace period. A pod also leaves its service before the hook runs. It was not built, since we have no kubelet to try it on.

**Tried.** Under the API server and controller of Kubernetes 1.34, with processes for pods, the first pod's machine died just as the last pod was stopped. The controller stopped the second pod 21 s later. With the feature gate `MaxUnavailableStatefulSet` on, it had stopped no other after 70 s.
So that gate is the fix, and only a cluster's operator can turn it on. The chart needs no change for it, since the API server then sets `maxUnavailable: 1` itself.

**Cost.** Helm must be allowed to list pods. An upgrade that is meant to mend an unready pod may need `upgradeBesideUnreadyPod`.

**Tests.** `test_an_upgrade_stops_no_pod_beside_an_unready_one` covers the rule, but not the look-up. `test_a_restart_waits_for_an_earlier_pod_that_has_died` is expected to fail.
