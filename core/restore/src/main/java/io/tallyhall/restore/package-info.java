/** Turns ranges' images, each from an instant of its own, into what a restore loads. */
@NullMarked
package io.tallyhall.restore;

import org.jspecify.annotations.NullMarked;
