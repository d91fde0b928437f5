/** Measures the record store alone, on a real disk and the server's own worker threads. */
@NullMarked
package io.tallyhall.keybench;

import org.jspecify.annotations.NullMarked;
