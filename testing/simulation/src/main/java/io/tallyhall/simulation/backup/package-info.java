/** Backups and restores of simulated clusters, and the checks of what they bring back. */
@NullMarked
package io.tallyhall.simulation.backup;

import org.jspecify.annotations.NullMarked;
