package dev.forkline.core.port;

import org.jspecify.annotations.Nullable;

/** Decides whether the node can take another workflow. */
public interface Admission {
  /** Why a new workflow must be refused for now, or null. The counts are this shard's. */
  @Nullable String refusal(String namespace, int liveInNamespace, int live);
}
