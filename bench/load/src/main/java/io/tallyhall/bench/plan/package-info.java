/** Turns a workload into workspaces, limit sizes and this process's share of the traffic. */
@NullMarked
package io.tallyhall.bench.plan;

import org.jspecify.annotations.NullMarked;
