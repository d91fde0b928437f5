/**
 * What each command does to a range's state. {@link io.tallyhall.ledger.rules.CommandRules} hands a
 * command to the rules of its kind. A leader asks some of them too, to see what it has to log.
 */
@NullMarked
package io.tallyhall.ledger.rules;

import org.jspecify.annotations.NullMarked;
