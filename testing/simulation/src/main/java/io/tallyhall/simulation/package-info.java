/** The cluster on a seeded fake network, disk and clock. */
@NullMarked
package io.tallyhall.simulation;

import org.jspecify.annotations.NullMarked;
