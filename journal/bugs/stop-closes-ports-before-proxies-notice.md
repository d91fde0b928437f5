# A stopping node closed its ports before a proxy could notice

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** A caller that checked health each second, as Envoy does, had 343 of 348 records billed across a restart.

**Cause.** The ports closed as soon as leadership had gone, within 0.7 s.

**Fix.** A node that has a gRPC port, or has served the gate, goes on serving for 3 s after it stops being ready. envoy.yaml also checks an idle cluster each second.

**Not chosen.** A retry policy in envoy.yaml could bill a call twice, and there was no Envoy to try it in.

**Cost.** Such a node takes at least 3 s to stop.

**Tests.** `test_before_its_own_outage_a_node_serves_while_proxies_notice`.
