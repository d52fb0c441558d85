package dev.forkline.coordinator;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.List;

/**
 * What a coordinator says of itself before a founding.
 *
 * @param empty whether it neither holds nor has heard of a cluster
 * @param coordinators its config's, sorted, and each once
 * @param shards its config's, or 0
 * @param replicas likewise
 */
@Since(Formats.SIXTH)
record Candidacy(boolean empty, List<String> coordinators, int shards, int replicas) {}
