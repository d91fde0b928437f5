/**
 * Measures Valkey, PostgreSQL and Tallyhall with three replicas, a majority fsync and remembered
 * keys.
 */
@NullMarked
package io.tallyhall.yardstick;

import org.jspecify.annotations.NullMarked;
