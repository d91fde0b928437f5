/** The steady background talk with companions and with the directory. */
@NullMarked
package io.tallyhall.cluster.gossip;

import org.jspecify.annotations.NullMarked;
