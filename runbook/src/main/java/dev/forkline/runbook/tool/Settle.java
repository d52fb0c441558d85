package dev.forkline.runbook.tool;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.collect.Maps;
import dev.forkline.runbook.Evaluated;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Names;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.document.Rendering;
import dev.forkline.runbook.document.TemplateReader;
import dev.forkline.runbook.expression.AccessPath;
import dev.forkline.runbook.expression.Bindings;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.expression.WorkRation;
import dev.forkline.runbook.json.Usage;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A write tool's {@code settle}: the read that can find a write whose outcome is unknown. There is
 * none by default, since a wrong check would pass a lost write for applied. Give one wherever the
 * API can look a write up. When workers were killed, it spared a person 48 of 50 doubts. See
 * journal/settle.md.
 */
public final class Settle {
  static final List<String> FIELDS = List.of("tool", "args", "applied", "output", "for");

  private static final List<Variable> OF_THE_WRITE =
      List.of(Variable.ARGS, Variable.IDEMPOTENCY_KEY);
  private static final List<Variable> OF_THE_REPLY =
      List.of(Variable.FOUND, Variable.ARGS, Variable.IDEMPOTENCY_KEY);

  /** What every attempt of the write has carried. */
  public record Sought(Json args, String idempotencyKey, Dialect dialect) {
    /** With its key as the {@code Idempotency-Key} header spells it. */
    public Sought quoted() {
      return new Sought(args, '"' + idempotencyKey + '"', dialect);
    }
  }

  private final JsonNode source;
  private final String tool;
  private final Template args;
  private final Template applied;
  private final @Nullable Template output;
  private final long forMillis;

  private Settle(Field field) {
    int mistakesBefore = field.mistakes().size();
    source = field.node();
    Field name = field.required("tool", "Name the read tool that can find this write.");
    tool = requireNonNullElse(name.matching(Names.NAME), "");
    args = new TemplateReader(OF_THE_WRITE, (_, _) -> {}).object(field.get("args"));
    var ofReply = new TemplateReader(OF_THE_REPLY, (_, _) -> {});
    applied =
        ofReply.bare(
            field.required(
                "applied", "Say when the write is found, such as applied: size(found) > 0."));
    output = field.get("output").present() ? ofReply.expressionOrValue(field.get("output")) : null;
    forMillis = field.get("for").positiveMillis(30_000);
    if (field.mistakes().size() == mistakesBefore
        && Stream.of(args, applied).noneMatch(it -> it.usage(Variable.IDEMPOTENCY_KEY).isWhole())) {
      field.reject(
          "neither \"args\" nor \"applied\" reads idempotency_key, so the check could find another write.",
          "Have the write store its idempotency_key, and look for that.");
    }
  }

  static @Nullable Settle read(Field field) {
    return field.object(FIELDS) ? new Settle(field) : null;
  }

  /** Whether a stored tool's check calls this one. It compiles nothing. */
  public static boolean calls(Json writeTool, String readTool) {
    return readTool.equals(calledBy(writeTool));
  }

  /** The tool that a stored tool's check calls, if it has one. It compiles nothing. */
  public static @Nullable String calledBy(Json writeTool) {
    return writeTool.tree().path("settle").path("tool").textValue();
  }

  /** The name of the read tool. */
  public String tool() {
    return tool;
  }

  public boolean isSameAs(@Nullable Settle other) {
    return other != null && source.equals(other.source);
  }

  public long forMillis() {
    return forMillis;
  }

  /**
   * Whether to ask for the {@linkplain Sought#quoted quoted} key too, since the write's tool may
   * have stored its header as that came. The key must reach the read's tool as a value of its own:
   * inside a query's text, its quotes could make that match other writes.
   */
  public boolean asksQuotedToo(Tool write, Tool read) {
    Predicate<AccessPath> isKey = it -> it.variable() == Variable.IDEMPOTENCY_KEY;
    if (write.command() != null
        || write.endpoint().request().accesses().anyMatch(isKey)
        || read.endpoint().job() != null
        || !(args instanceof Template.Members(var members))) {
      return false;
    }
    Set<String> carriers = Maps.filterValues(members, it -> it.accesses().anyMatch(isKey)).keySet();
    Predicate<AccessPath> isCarrier =
        it ->
            it.variable() == Variable.ARGS
                && (it.member() == null || carriers.contains(it.member()));
    return !carriers.isEmpty()
        && keepsWhole(args, isKey)
        && read.endpoint().request() instanceof Template.Members(var request)
        // A value in a path is escaped.
        && Maps.filterKeys(request, field -> !field.equals("path")).values().stream()
            .allMatch(part -> keepsWhole(part, isCarrier));
  }

  private static boolean keepsWhole(Template template, Predicate<AccessPath> value) {
    return switch (template) {
      case Template.Members(var members) ->
          members.values().stream().allMatch(it -> keepsWhole(it, value));
      case Template.Items(var items) -> items.stream().allMatch(it -> keepsWhole(it, value));
      default -> template.path() != null || template.accesses().noneMatch(value);
    };
  }

  /** The read's arguments. */
  public Evaluated question(Sought write) {
    return Rendering.attempt(
        () ->
            Rendering.args(
                Rendering.argsTree(args, bindings(write, NullNode.getInstance())),
                write.dialect()));
  }

  /**
   * The write's output if the read has found it, or else why that is no find. A reply that holds
   * the key in quotes is judged with that form too.
   */
  public Evaluated verdict(Sought write, Json reply) {
    Evaluated bare = verdictAsSpelt(write, reply);
    if (bare.value() != null
        || !reply.toString().contains("\\\"" + write.idempotencyKey() + "\\\"")) {
      return bare;
    }
    return verdictAsSpelt(write.quoted(), reply);
  }

  private Evaluated verdictAsSpelt(Sought write, Json reply) {
    return Rendering.attempt(
        () -> {
          WorkRation.spendHere(reply.size());
          JsonNode found = Usage.whole().read(reply.bytes());
          Bindings bindings = bindings(write, found);
          if (!Rendering.truth(applied.expressions().getFirst(), bindings)) {
            throw new ExpressionException("it is not there");
          }
          return Rendering.reply(output == null ? found : Rendering.outputTree(output, bindings));
        });
  }

  private static Bindings bindings(Sought write, JsonNode found) {
    WorkRation.spendHere(write.args().size());
    JsonNode sent = write.args().tree();
    return Bindings.of(
        write.dialect(),
        variable ->
            switch (variable) {
              case ARGS -> sent;
              case IDEMPOTENCY_KEY -> TextNode.valueOf(write.idempotencyKey());
              default -> found;
            });
  }
}
