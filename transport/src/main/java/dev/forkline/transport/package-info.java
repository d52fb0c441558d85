/**
 * Links between nodes, which carry whole messages in order, and only after both ends have proved
 * that they hold the cluster's token, or their halves of a worker's. A link that breaks loses what
 * was on its way; nothing is resent. What the messages mean is not known here.
 */
@NullMarked
package dev.forkline.transport;

import org.jspecify.annotations.NullMarked;
