/** Workspaces whose keys are refunded, and the model that judges them. */
@NullMarked
package io.tallyhall.simulation.refunds;

import org.jspecify.annotations.NullMarked;
