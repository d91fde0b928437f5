/** What the audit is given, what it may assume, and what it reports. */
@NullMarked
package io.tallyhall.audit.history;

import org.jspecify.annotations.NullMarked;
