/**
 * What a shard stores, and the facts that change it. These records are a stored format. No guessed
 * value is ever put in one.
 */
@NullMarked
package dev.forkline.core.state;

import org.jspecify.annotations.NullMarked;
