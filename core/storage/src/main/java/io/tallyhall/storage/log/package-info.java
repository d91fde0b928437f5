/** The one log that all of a node's groups share. Used on the decision thread. */
@NullMarked
package io.tallyhall.storage.log;

import org.jspecify.annotations.NullMarked;
