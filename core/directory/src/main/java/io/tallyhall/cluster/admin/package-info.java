/** What an operator can ask of any node, and what is answered. */
@NullMarked
package io.tallyhall.cluster.admin;

import org.jspecify.annotations.NullMarked;
