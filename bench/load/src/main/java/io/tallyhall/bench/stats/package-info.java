/** Counts and histograms that add up across threads and processes. */
@NullMarked
package io.tallyhall.bench.stats;

import org.jspecify.annotations.NullMarked;
