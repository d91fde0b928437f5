/** Files that people write. */
@NullMarked
package io.tallyhall.files;

import org.jspecify.annotations.NullMarked;
