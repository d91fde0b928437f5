/**
 * Takes and restores backups. The command drives both, so a node keeps no state about them that
 * outlives a call or an idle export.
 */
@NullMarked
package io.tallyhall.cli.backup;

import org.jspecify.annotations.NullMarked;
