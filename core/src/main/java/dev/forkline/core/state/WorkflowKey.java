package dev.forkline.core.state;

/** Names a workflow in the cluster. */
public record WorkflowKey(String namespace, String id) {
  /** The shard that holds this workflow. */
  public int shard(int shards) {
    return Sharding.shardOf(toString(), shards);
  }

  @Override
  public String toString() {
    return namespace + "/" + id;
  }
}
