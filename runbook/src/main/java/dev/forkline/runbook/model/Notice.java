package dev.forkline.runbook.model;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.forkline.runbook.Evaluated;
import dev.forkline.runbook.Wording;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.document.Rendering;
import dev.forkline.runbook.document.TemplateReader;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.scope.Outline;
import dev.forkline.runbook.scope.Scope;
import dev.forkline.runbook.scope.ScopeBindings;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A write that tells someone that a workflow waits for them, has failed, is in doubt or has ended.
 */
public final class Notice {
  private final Outline outline;
  private final String tool;
  private final Template args;

  /** The step before which its expressions stand. */
  private final int position;

  private Notice(Field field, Outline outline, int position, TemplateReader reader) {
    this.outline = outline;
    this.position = position;
    Field name = field.required("tool", "Name the write tool that sends the notice.");
    tool = outline.tool(name);
    ToolEffect effect = outline.effectOf(tool);
    if (effect != null && effect != ToolEffect.WRITE) {
      name.reject(
          "a notice is a write, but " + Wording.quote(tool) + " is a read.", "Name a write tool.");
    }
    args = reader.object(field.get("args"));
  }

  static @Nullable Notice read(Field field, Outline outline) {
    return field.object(List.of("tool", "args"))
        ? new Notice(
            field,
            outline,
            outline.ids().size(),
            outline.reader(outline.ids().size(), new BitSet(), Variable.FAILURE))
        : null;
  }

  static @Nullable Notice readOfEnd(Field field, Outline outline) {
    return field.object(List.of("tool", "args"))
        ? new Notice(field, outline, outline.ids().size(), outline.endReader())
        : null;
  }

  /** It reads what its step can. */
  static @Nullable Notice readOfApproval(Field field, Outline outline, int step, BitSet reads) {
    return field.object(List.of("tool", "args"))
        ? new Notice(field, outline, step, outline.reader(step, reads))
        : null;
  }

  public String tool() {
    return tool;
  }

  public Template argsTemplate() {
    return args;
  }

  /** Its arguments, given the step at fault. Steps that were not reached read as null. */
  public Evaluated args(Scope scope, String step, String reason) {
    return args(
        scope, JsonNodeFactory.instance.objectNode().put("step", step).put("reason", reason));
  }

  /** The same, where nothing has failed. */
  public Evaluated args(Scope scope) {
    return args(scope, NullNode.getInstance());
  }

  private Evaluated args(Scope scope, JsonNode failure) {
    var there = new ScopeBindings(scope, outline, position);
    ScopeBindings bindings = position < outline.ids().size() ? there : there.forNotice(failure);
    return Rendering.attempt(
        () -> Rendering.args(Rendering.argsTree(args, bindings), bindings.dialect()));
  }
}
