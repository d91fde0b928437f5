/** Lets a test count the work that it causes. */
@NullMarked
package io.tallyhall.steps;

import org.jspecify.annotations.NullMarked;
