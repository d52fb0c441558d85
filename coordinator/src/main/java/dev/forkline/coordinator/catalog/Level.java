package dev.forkline.coordinator.catalog;

import dev.forkline.runbook.file.DefinitionId;
import org.jspecify.annotations.Nullable;

/** What a hold or a guessing setting covers. Parts that a kind does not have are empty. */
public record Level(Kind kind, String namespace, String name) {
  public static final Level CLUSTER = new Level(Kind.CLUSTER, "", "");

  /** The levels, widest first. */
  public enum Kind {
    CLUSTER,
    NAMESPACE,
    RUNBOOK,
    TOOL
  }

  public static Level namespace(String namespace) {
    return new Level(Kind.NAMESPACE, namespace, "");
  }

  public static Level runbook(String namespace, String name) {
    return new Level(Kind.RUNBOOK, namespace, name);
  }

  /** Null for a kind of definition that has no controls. */
  static @Nullable Level of(String namespace, DefinitionId id) {
    return switch (id.kind()) {
      case TOOL -> tool(namespace, id.name());
      case RUNBOOK -> runbook(namespace, id.name());
      default -> null;
    };
  }

  public static Level tool(String namespace, String name) {
    return new Level(Kind.TOOL, namespace, name);
  }

  /** Whether all that is at the other level is also at this one. */
  boolean covers(Level other) {
    return equals(other) || kind == Kind.CLUSTER || equals(namespace(other.namespace));
  }

  /** Whether one call can be at both levels. */
  boolean meets(Level other) {
    return covers(other)
        || other.covers(this)
        || (namespace.equals(other.namespace) && kind != other.kind);
  }

  @Override
  public String toString() {
    return switch (kind) {
      case CLUSTER -> "the cluster";
      case NAMESPACE -> "namespace " + namespace;
      case RUNBOOK -> "runbook " + name;
      case TOOL -> "tool " + name;
    };
  }
}
