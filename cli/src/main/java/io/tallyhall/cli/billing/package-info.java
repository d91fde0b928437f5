/** The files that billing staff exchange with Tallyhall: limits in, usage out. */
@NullMarked
package io.tallyhall.cli.billing;

import org.jspecify.annotations.NullMarked;
