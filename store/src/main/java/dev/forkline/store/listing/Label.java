package dev.forkline.store.listing;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;

/** A label that a listing asks for. */
@Since(Formats.SIXTH)
public record Label(String name, String value) {}
