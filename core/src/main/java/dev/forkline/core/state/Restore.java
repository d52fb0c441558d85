package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;

/**
 * The restore that a cluster began with. The old cluster may have gone on after its backup, so
 * whatever does not carry this id may have been done there. A backup holds only other ids, or none,
 * and so needs no marking.
 *
 * @param id differs even between two restores of one backup
 * @param at when the old cluster had stopped at the latest
 */
@Since(Formats.SECOND)
public record Restore(String id, long at) {}
