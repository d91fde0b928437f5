/** What goes wrong, and when. */
@NullMarked
package io.tallyhall.simulation.faults;

import org.jspecify.annotations.NullMarked;
