/** Simulated time, and a machine whose disk fails in seeded ways. One thread uses them. */
@NullMarked
package io.tallyhall.platform.fake;

import org.jspecify.annotations.NullMarked;
