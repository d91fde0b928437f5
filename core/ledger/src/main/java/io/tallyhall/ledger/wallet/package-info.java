/**
 * What can pay under one limit's name and meter, and what each part of it has paid.
 *
 * <p>A <i>source</i> is a period's size, a grant or credit. What one period has spent is a {@link
 * PeriodSpending}. It consists of <i>spans</i>, in each of which the sources stayed the same. Work
 * that no source has paid is its span's <i>debt</i>, and what a source has set aside for a hold is
 * a <i>pledge</i>.
 *
 * <p>The latest span is <i>open</i>. It is only a total, so the holders of a split workspace can
 * spend in any order and know nothing of sources. Closing it stores what each source has paid.
 */
@NullMarked
package io.tallyhall.ledger.wallet;

import org.jspecify.annotations.NullMarked;
