/** Requests, answers, the keyspace, the binary protocol and routing, without I/O. */
@NullMarked
package io.tallyhall.api;

import org.jspecify.annotations.NullMarked;
