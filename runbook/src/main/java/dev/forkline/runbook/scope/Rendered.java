package dev.forkline.runbook.scope;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import dev.forkline.runbook.document.Rendering;
import dev.forkline.runbook.expression.AccessPath;
import dev.forkline.runbook.expression.KeyBindings;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.json.Masks;
import dev.forkline.runbook.json.TimeNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The value of a template or a condition that a block has, as seen from the block's own place. */
public final class Rendered extends Formula {
  public final Template template;
  public final Standpoint place;
  private final boolean isCondition;

  /** Only a predictor wants these, so they are found on first use. */
  final Supplier<BlockUses.Split> split = Suppliers.memoize(() -> BlockUses.split(this));

  Rendered(Template template, Standpoint place, boolean isCondition) {
    super(template.accesses().map(place::formulaOf).filter(Objects::nonNull).toList(), List.of());
    this.template = template;
    this.place = place;
    this.isCondition = isCondition;
    depth++;
    directAccesses()
        .map(AccessPath::variable)
        .filter(it -> it == Variable.INPUT || it == Variable.WORKFLOW)
        .forEach(given::add);
  }

  /** Each member of an object is a formula of its own, so that a reader of one needs no other. */
  static Formula of(Template template, Standpoint place) {
    if (!(template instanceof Template.Members(var members))) {
      return new Rendered(template, place, false);
    }
    var formulas = new LinkedHashMap<String, Formula>();
    members.forEach((name, member) -> formulas.put(name, of(member, place)));
    return new Formula.Composite(formulas);
  }

  /** Those that pass through no formula. */
  public Stream<AccessPath> directAccesses() {
    return template.accesses().filter(access -> place.formulaOf(access) == null);
  }

  @Override
  public JsonNode valueIn(ScopeBindings bindings) {
    return bindings.workings().valueOf(this, bindings);
  }

  JsonNode render(ScopeBindings reader) {
    ScopeBindings bindings = reader.at(place);
    RenderedValues workings = bindings.workings();
    return isCondition
        ? BooleanNode.valueOf(
            Rendering.truth(
                template.expressions().getFirst(), bindings.using(workings.outsideKey())))
        : withTimesAsText(
            template.render(workings.areForKey() ? new KeyBindings(bindings) : bindings));
  }

  /** Inputs and outputs are JSON, so that a runbook means the same when it is included. */
  private static JsonNode withTimesAsText(JsonNode value) {
    if (!holdsATime(value)) {
      return value;
    }
    if (value.isArray()) {
      return JsonNodeFactory.instance
          .arrayNode()
          .addAll(value.valueStream().map(Rendered::withTimesAsText).toList());
    }
    if (!value.isObject()) {
      return TextNode.valueOf(value.textValue());
    }
    ObjectNode object = JsonNodeFactory.instance.objectNode();
    value.forEachEntry((key, member) -> object.set(key, withTimesAsText(member)));
    return Masks.keysOf(value).isEmpty() ? object : new Masks.Keyed(object, Masks.keysOf(value));
  }

  private static boolean holdsATime(JsonNode value) {
    return value instanceof TimeNode
        || (value.isContainerNode() && Iterables.any(value, Rendered::holdsATime));
  }

  @Override
  Formula narrowed(Selection route) {
    AccessPath path = template.path();
    Selection longer = path == null || parts.isEmpty() ? null : route.after(path);
    return path == null || longer == null
        ? this
        : new Alias(path, requireNonNull(place.select(path.variable(), longer)));
  }

  /** A path into a value of which only what lies further along is there. */
  private static final class Alias extends Formula {
    private final AccessPath path;

    Alias(AccessPath path, Formula variable) {
      super(List.of(variable), List.of());
      this.path = path;
    }

    @Override
    public JsonNode valueIn(ScopeBindings bindings) {
      return bindings.follow(path, parts.getFirst());
    }
  }
}
