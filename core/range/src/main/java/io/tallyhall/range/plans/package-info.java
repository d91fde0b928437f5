/** A leader's work on plans, and on the changes of a whole workspace. */
@NullMarked
package io.tallyhall.range.plans;

import org.jspecify.annotations.NullMarked;
