/** A small cluster in memory that a starting process runs once, so that its rare paths are warm. */
@NullMarked
package io.tallyhall.node.rehearsal;

import org.jspecify.annotations.NullMarked;
