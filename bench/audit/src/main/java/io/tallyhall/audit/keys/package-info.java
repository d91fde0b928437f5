/**
 * The rules about one key and its hold. They hold at any point, however many answers are missing.
 */
@NullMarked
package io.tallyhall.audit.keys;

import org.jspecify.annotations.NullMarked;
