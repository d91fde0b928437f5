/** The tallyhall command. */
@NullMarked
package io.tallyhall.cli;

import org.jspecify.annotations.NullMarked;
