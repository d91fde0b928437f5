/**
 * Bills a proxy's access log. {@link io.tallyhall.cli.accesslog.LogScanner} copies new lines to the
 * state folder whether or not the cluster answers, and {@link io.tallyhall.cli.accesslog.Biller}
 * sends them from there. A line's key comes from its text, so reading or sending it again is safe.
 */
@NullMarked
package io.tallyhall.cli.accesslog;

import org.jspecify.annotations.NullMarked;
