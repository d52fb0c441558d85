package dev.forkline.runbook;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One step of a runbook. */
public interface Step {
  int index();

  String id();

  /** Null for a wait or an approval. */
  @Nullable String tool();

  /** The earlier steps that any of its expressions read, in order. */
  int[] dependencies();

  int[] conditionDependencies();

  boolean continuesOnError();

  boolean continuesOnDoubt();

  long idempotencyWindowMillis();

  @Nullable Poll poll();

  Demand evaluate(Scope scope);

  @Nullable Boolean skipped(Scope scope);

  JsonNode view(Json output);

  /** The leaves of its output that anything later reads. Empty if nothing does. */
  List<JsonPointer> usedPaths();
}
