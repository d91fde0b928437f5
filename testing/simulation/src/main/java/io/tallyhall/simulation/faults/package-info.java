/** The faults, their schedule, and the operator who repairs them. */
@NullMarked
package io.tallyhall.simulation.faults;

import org.jspecify.annotations.NullMarked;
