package dev.forkline.core.shard.term;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.core.port.Catalog;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.document.KeyOrder;
import dev.forkline.runbook.tool.RequestShape;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the definition by which a workflow calls a tool now. The effect is that with which it
 * began. The request is that of the tool which stood beside its version of the runbook last, so no
 * runbook meets a tool that it was not written for. The rest is current, so a mended url helps at
 * once.
 */
public final class ToolChoice {
  private ToolChoice() {}

  /** {@code source} is the digest of the workflow's runbook, or null if that is not known. */
  public static Tool of(
      Catalog catalog, String namespace, String runbook, @Nullable String source, Tool pinned) {
    Tool chosen = choose(catalog, namespace, runbook, source, pinned);
    // The catalog may have changed between two looks, and no step must fail for that.
    return RequestShape.whyStranded(chosen) == null
        ? chosen
        : choose(catalog, namespace, runbook, source, pinned);
  }

  private static Tool choose(
      Catalog catalog, String namespace, String runbook, @Nullable String source, Tool pinned) {
    Tool beside =
        source == null ? null : catalog.toolBeside(namespace, runbook, source, pinned.name());
    return of(pinned, beside, catalog.tool(namespace, pinned.name()));
  }

  /** The same, from the three definitions. */
  public static Tool of(Tool pinned, @Nullable Tool beside, @Nullable Tool current) {
    Tool shape = withEffectOf(pinned, beside);
    Tool kept = RequestShape.keep(shape, withEffectOf(shape, current));
    boolean isAtOldPool = current != null && !Objects.equals(kept.pool(), current.pool());
    return isAtOldPool ? RequestShape.stranded(kept) : kept;
  }

  /** The digest of the runbook that a notice is from, while the store has that. */
  public static @Nullable String runbookOf(Context context, WriteId notice) {
    Json runbook = runbookBehind(context, notice);
    return runbook == null ? null : runbook.digest();
  }

  /** Null if the write's workflow is gone. */
  public static @Nullable Json runbookBehind(Context context, WriteId write) {
    Submission submission = context.store.submission(write.workflow());
    Program program =
        submission == null || !submission.nonce().equals(write.nonce())
            ? null
            : context.programOf(submission);
    return program == null ? null : program.runbook();
  }

  private static Tool withEffectOf(Tool older, @Nullable Tool newer) {
    if (newer == null || newer.effect() == older.effect()) {
      return newer == null ? older : newer;
    }
    // Between a read and a write, the other fields do not carry over.
    if (newer.effect() == ToolEffect.WRITE || older.effect() == ToolEffect.WRITE) {
      return older;
    }
    var source = (ObjectNode) newer.source().tree();
    source.put("effect", older.effect().word()).remove("share_for"); // A live read is never shared.
    return Tool.of(KeyOrder.ofDefinition(source));
  }
}
