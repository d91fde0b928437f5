/** The commands that talk to a running cluster, through its HTTP API. */
@NullMarked
package io.tallyhall.cli.remote;

import org.jspecify.annotations.NullMarked;
