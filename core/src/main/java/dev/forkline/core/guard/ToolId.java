package dev.forkline.core.guard;

import dev.forkline.core.state.Sharding;

/** A tool. Limits and budgets belong to the name, and outlast new versions of its definition. */
public record ToolId(String namespace, String name) implements Comparable<ToolId> {
  /** A server with a declared limit is shared out like a tool, under a name that none can have. */
  static ToolId ofServer(String server) {
    return new ToolId("", server);
  }

  boolean namesServer() {
    return namespace.isEmpty();
  }

  /** The shard whose leader keeps the tool's ledger. */
  public int shard(int shards) {
    return Sharding.shardOf(namespace + "/" + name, shards);
  }

  @Override
  public int compareTo(ToolId other) {
    int order = namespace.compareTo(other.namespace);
    return order != 0 ? order : name.compareTo(other.name);
  }
}
