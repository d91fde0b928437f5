/**
 * Lets only one run of an identity count, although its data folder may have been copied or be old.
 * Decision thread only.
 */
@NullMarked
package io.tallyhall.cluster.identity;

import org.jspecify.annotations.NullMarked;
