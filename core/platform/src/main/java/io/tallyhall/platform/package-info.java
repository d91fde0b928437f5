/** What the logic is given instead of clocks, sockets, files and threads. */
@NullMarked
package io.tallyhall.platform;

import org.jspecify.annotations.NullMarked;
