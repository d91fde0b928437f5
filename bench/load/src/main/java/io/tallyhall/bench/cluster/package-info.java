/** The cluster under test: its admin API and, where they are local, its processes. */
@NullMarked
package io.tallyhall.bench.cluster;

import org.jspecify.annotations.NullMarked;
