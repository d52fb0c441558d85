/**
 * Looks for writes whose outcome is unknown, through the reads that their tools' {@code settle}
 * names. It can only find a write applied, or leave it in doubt: it never causes one to be sent.
 */
@NullMarked
package dev.forkline.core.shard.settling;

import org.jspecify.annotations.NullMarked;
