/** What a run produced, and the JSON, text and HTML reports made from it. */
@NullMarked
package io.tallyhall.bench.report;

import org.jspecify.annotations.NullMarked;
