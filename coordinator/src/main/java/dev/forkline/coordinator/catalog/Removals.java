package dev.forkline.coordinator.catalog;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePSet;

/**
 * The namespaces that are being deleted, and those that have been.
 *
 * @param closed they take no new workflow
 * @param deleted names that are never used again, since shards may still hold their ids and keys
 */
@Since(Formats.SECOND)
public record Removals(Map<String, Closure> closed, Set<String> deleted) {
  static final Removals NONE = new Removals(Map.of(), Set.of());

  /**
   * One attempt to delete a namespace.
   *
   * @param command the id of the one that closed it
   */
  @Since(Formats.SECOND)
  public record Closure(String command, long at) {}

  public Removals {
    deleted = persistent(deleted);
  }

  private static TreePSet<String> persistent(Set<String> names) {
    return names instanceof TreePSet<String> same ? same : TreePSet.from(names);
  }

  boolean isClosedBy(String namespace, String command) {
    Closure closure = closed.get(namespace);
    return closure != null && closure.command().equals(command);
  }

  /** Null opens it again. */
  Removals closing(String namespace, @Nullable Closure closure) {
    return new Removals(Copies.with(closed, namespace, closure), deleted);
  }

  Removals deleting(String namespace) {
    return new Removals(Copies.with(closed, namespace, null), persistent(deleted).plus(namespace));
  }
}
