/** The workload file of workloads/FORMAT.md, checked as it is read. */
@NullMarked
package io.tallyhall.bench.workload;

import org.jspecify.annotations.NullMarked;
