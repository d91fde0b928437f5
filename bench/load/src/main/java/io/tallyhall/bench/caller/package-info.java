/**
 * The ways in which the generator reaches a cluster. Each caller lives on one event loop, and is
 * used only from it.
 */
@NullMarked
package io.tallyhall.bench.caller;

import org.jspecify.annotations.NullMarked;
