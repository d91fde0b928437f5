/** What a node tells Prometheus. No label holds a workspace, key, range or address. */
@NullMarked
package io.tallyhall.server.metrics;

import org.jspecify.annotations.NullMarked;
