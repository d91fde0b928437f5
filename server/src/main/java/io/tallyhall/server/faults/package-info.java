/** Faults that a node inflicts on itself. They are installed only with {@code --testing}. */
@NullMarked
package io.tallyhall.server.faults;

import org.jspecify.annotations.NullMarked;
