/** The one JSON dialect of workloads, reports and parts. */
@NullMarked
package io.tallyhall.bench.json;

import org.jspecify.annotations.NullMarked;
