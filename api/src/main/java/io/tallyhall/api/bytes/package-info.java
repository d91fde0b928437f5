/** The primitives of every disk and wire format. */
@NullMarked
package io.tallyhall.api.bytes;

import org.jspecify.annotations.NullMarked;
