/**
 * What a range's log and records say: commands, their outcomes, and the holds and records of keys,
 * each with its encoding. These are plain values, which know neither the state nor the rules.
 */
@NullMarked
package io.tallyhall.ledger.command;

import org.jspecify.annotations.NullMarked;
