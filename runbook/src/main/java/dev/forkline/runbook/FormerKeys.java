package dev.forkline.runbook;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.forkline.runbook.Invocation.FormerKey;
import dev.forkline.runbook.expression.Access;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.Expression;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.json.JsonText;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Infers what earlier releases made of a shared key when the values that it reads were others too:
 * its item, and tools' outputs. Such a key is only ever asked about, and never claimed.
 */
final class FormerKeys {
  /** A fraction that the first release's {@code string()} gave an exponent. */
  private static final Pattern FRACTION =
      Pattern.compile("(?<!\\d)(\\d{8,21}\\.\\d{1,17}|0\\.000\\d{1,20})(?!\\d)");

  private final Template key;
  private final ScopeBindings former;
  private final JsonNode formerItems;
  private final Map<JsonNode, Integer> formerPlaces = new HashMap<>();
  private final Map<JsonNode, Integer> copies = new HashMap<>();
  private final boolean pairsByPlace;

  /** Without a {@code for_each}, its items are a missing node. */
  FormerKeys(Template key, @Nullable Template forEach, JsonNode items, ScopeBindings own) {
    this.key = key;
    former = new ScopeBindings(formerScope(own), own.outline(), own.position());
    formerItems = forEach == null || own.dialect() != Dialect.REVISED ? items : listOf(forEach);
    for (int place = 0; place < formerItems.size(); place++) {
      formerPlaces.putIfAbsent(formerItems.path(place), place);
    }
    items.forEach(item -> copies.merge(item, 1, Integer::sum));
    pairsByPlace =
        formerItems.isArray()
            && formerItems.size() == items.size()
            && IntStream.range(0, items.size()).noneMatch(at -> hasMoved(items.path(at), at));
  }

  private boolean hasMoved(JsonNode item, int place) {
    return !item.equals(formerItems.path(place)) && formerPlaces.containsKey(item);
  }

  private static Scope formerScope(ScopeBindings own) {
    Scope scope = own.scope();
    try {
      return scope.dialect() == Dialect.REVISED
          ? FormerOutputs.before(scope.runbook().steps().get(own.position()), scope)
          : scope;
    } catch (ExpressionException e) {
      return scope.in(Dialect.ORIGINAL); // Its ration has run out, so nothing of this is used.
    }
  }

  private JsonNode listOf(Template forEach) {
    try {
      return forEach.render(former);
    } catch (ExpressionException e) {
      return MissingNode.getInstance();
    }
  }

  /**
   * Those of the item that is bound.
   *
   * @param spelt its call, with the key in each dialect on the workflow's own values
   */
  List<FormerKey> of(ScopeBindings item, Invocation spelt) {
    ScopeBindings original = counterpart(item);
    String second = KeySpeller.spell(key, original);
    if (second == null) {
      return List.of();
    }
    // An inference can be wrong, and the former value may have been that of many others.
    boolean needsProof = spelt.wasCoarser() || !second.equals(spelt.sharedKeyIn(Dialect.ORIGINAL));
    var keys = new ArrayList<>(List.of(second));
    ScopeBindings first = original.in(Dialect.FIRST);
    String text = KeySpeller.spell(key, first);
    if (text != null) {
      keys.add(text);
      keys.add(withExponents(text, first));
    }
    return keys.stream()
        .distinct()
        .filter(it -> !it.equals(spelt.sharedKey()) && !spelt.respelt().containsValue(it))
        .map(it -> new FormerKey(it, needsProof))
        .toList();
  }

  /**
   * If a filter or the order has changed, only equal items pair. Copies of one item keep their own
   * places, or they would all take the key of the first.
   */
  private ScopeBindings counterpart(ScopeBindings item) {
    if (pairsByPlace) {
      return former.with(formerItems.path(item.index()), item.index());
    }
    if (copies.getOrDefault(item.local(), 0) > 1) {
      return former.with(item.local(), item.index());
    }
    return former.with(item.local(), formerPlaces.getOrDefault(item.local(), item.index()));
  }

  /** A tool's output or a list may have made a fraction into text before the key read it. */
  private String withExponents(String text, ScopeBindings first) {
    if (!FRACTION.matcher(text).find()) {
      return text;
    }
    String respelt = text;
    for (Expression part : key.expressions()) {
      String value = part.accesses().stream().anyMatch(FormerKeys::isMade) ? text(part, first) : "";
      respelt = respelt.replace(value, FRACTION.matcher(value).replaceAll(FormerKeys::exponent));
    }
    return respelt;
  }

  private static boolean isMade(Access access) {
    return access.variable() == Variable.STEPS || access.variable() == Variable.ITEM;
  }

  /** Empty unless its value is a string: a number in a text never had an exponent. */
  private static String text(Expression part, ScopeBindings bindings) {
    try {
      JsonNode value = part.evaluate(bindings);
      return value.isTextual() ? value.textValue() : "";
    } catch (ExpressionException e) {
      return "";
    }
  }

  /** Digits that {@code string()} cannot have written stay, or two of them could become one. */
  private static String exponent(MatchResult digits) {
    double fraction = Double.parseDouble(digits.group());
    return JsonText.fraction(fraction).equals(digits.group())
        ? Double.toString(fraction)
        : digits.group();
  }
}
