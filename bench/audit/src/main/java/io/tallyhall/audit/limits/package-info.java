/** The rules about sums: limits, denials and usage reads. Keys are reduced to amounts and times. */
@NullMarked
package io.tallyhall.audit.limits;

import org.jspecify.annotations.NullMarked;
