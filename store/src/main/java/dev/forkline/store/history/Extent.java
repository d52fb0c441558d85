package dev.forkline.store.history;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;

/**
 * Where one replica has a record.
 *
 * @param address how many bytes it had appended before. It stays when the record changes files
 * @param length with its header
 */
@Since(Formats.FOURTH)
public record Extent(long address, int length) {}
