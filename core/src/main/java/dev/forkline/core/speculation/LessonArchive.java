package dev.forkline.core.speculation;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where what was learned of a runbook waits while nobody runs it. It may lose anything. */
public interface LessonArchive {
  /** For a planner that keeps all it learns in memory. */
  LessonArchive NONE = new LessonArchive() {};

  /**
   * Whether this node is one of the few that learn for the namespace even while they run none of
   * its workflows.
   */
  default boolean isHome(String namespace) {
    return true;
  }

  /** An empty {@code runbook} stands for what the namespace's runbooks share. */
  default byte @Nullable [] read(String namespace, String runbook) {
    return null;
  }

  default void write(String namespace, String runbook, byte[] saved) {}

  /** Those that can be read. */
  default List<String> runbooks(String namespace) {
    return List.of();
  }

  /** Asks another node, whose answer comes through {@link Speculator#load}. It must not block. */
  default void fetch(String namespace, String runbook) {}
}
