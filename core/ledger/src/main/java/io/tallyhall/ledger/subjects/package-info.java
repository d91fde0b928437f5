/** What each subject and member has taken of the limits that give it a counter of its own. */
@NullMarked
package io.tallyhall.ledger.subjects;

import org.jspecify.annotations.NullMarked;
