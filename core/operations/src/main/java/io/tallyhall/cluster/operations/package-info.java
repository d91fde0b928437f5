/** Carries out an operator's calls, from whichever node they reach. */
@NullMarked
package io.tallyhall.cluster.operations;

import org.jspecify.annotations.NullMarked;
