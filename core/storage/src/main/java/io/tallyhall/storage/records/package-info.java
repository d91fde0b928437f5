/**
 * The key record store. Its state belongs to the decision thread; workers see only sealed tables
 * and finished files, which never change.
 */
@NullMarked
package io.tallyhall.storage.records;

import org.jspecify.annotations.NullMarked;
