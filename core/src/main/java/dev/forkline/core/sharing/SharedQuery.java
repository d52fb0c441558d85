package dev.forkline.core.sharing;

/**
 * What two reads must have in common to use one call.
 *
 * @param tool the digest of the tool's definition
 * @param args the digest of the canonical arguments
 */
public record SharedQuery(String namespace, String tool, String args) {}
