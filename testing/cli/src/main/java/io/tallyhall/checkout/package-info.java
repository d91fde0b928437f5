/** The entry point of the commands that only a checkout has. */
@NullMarked
package io.tallyhall.checkout;

import org.jspecify.annotations.NullMarked;
