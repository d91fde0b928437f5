/** A proxy's calls, whichever protocol brings them. */
@NullMarked
package io.tallyhall.server.gateway;

import org.jspecify.annotations.NullMarked;
