/** Who may connect, and what each caller may do. */
@NullMarked
package io.tallyhall.server.security;

import org.jspecify.annotations.NullMarked;
