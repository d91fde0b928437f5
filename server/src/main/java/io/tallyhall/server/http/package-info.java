/** The HTTP/JSON interface. A call is parsed, forwarded and answered on its connection's thread. */
@NullMarked
package io.tallyhall.server.http;

import org.jspecify.annotations.NullMarked;
