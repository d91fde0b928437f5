/** One run from set-up to audit: preparing workspaces, firing events, and settling doubts. */
@NullMarked
package io.tallyhall.bench.run;

import org.jspecify.annotations.NullMarked;
