/** The Java client library. */
@NullMarked
package io.tallyhall.client;

import org.jspecify.annotations.NullMarked;
