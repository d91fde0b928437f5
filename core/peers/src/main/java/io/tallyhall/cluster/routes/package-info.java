/** What a node knows of where ranges are: its own replicas, and hints about the rest. */
@NullMarked
package io.tallyhall.cluster.routes;

import org.jspecify.annotations.NullMarked;
