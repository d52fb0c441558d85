package dev.forkline.runbook.route;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Names;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.document.Mistake;
import dev.forkline.runbook.model.Labels;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.tool.KnownTools;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Starts a runbook for each firing alert whose labels fit. */
public final class Route extends Trigger {
  /** Half of a preparation's life. The rest is for an alert that is delivered late. */
  public static final long MAX_AHEAD_MILLIS = 30_000;

  public static final List<String> FIELDS =
      List.of(
          "kind",
          "name",
          "description",
          "matchers",
          "match",
          "runbook",
          "input",
          "labels",
          "mode",
          "priority",
          "prepare",
          "on_resolved");

  private static final long MIN_AHEAD_MILLIS = 1_000;

  /**
   * Where it learns of alerts that are about to fire.
   *
   * @param tool a read tool whose output is the rule groups of a Prometheus
   * @param labels those that this Prometheus adds when it sends an alert
   */
  public record Prepare(String tool, long aheadMillis, Map<String, String> labels) {}

  private final List<LabelMatcher> matchers = new ArrayList<>();
  private final RouteInput input;
  private final Map<String, RouteValue> labels = new TreeMap<>();
  private final String mode;
  private final String priority;
  private final @Nullable Prepare prepare;
  private final @Nullable String onResolved;

  Route(Json source, Field route) {
    super("route", FIELDS, source, route);
    texts(route.get("match")).forEach((name, is) -> matchers.add(LabelMatcher.equal(name, is)));
    matchers.addAll(LabelMatcher.readAll(route.get("matchers")));
    input = new RouteInput(route.get("input"));
    route.get("labels").members().forEach((name, it) -> labels.put(name, readLabel(name, it)));
    if (labels.size() > Labels.MAX_COUNT) {
      route.get("labels").reject("there are over " + Labels.MAX_COUNT + " labels.", "Remove some.");
    }
    mode = choice(route.get("mode"), "speculative", "parallel", "serial");
    priority = choice(route.get("priority"), "normal", "high", "low");
    prepare = route.get("prepare").present() ? readPrepare(route.get("prepare")) : null;
    if (prepare != null && mode.equals("serial")) {
      route.forbid("has no effect in serial mode", "prepare");
    }
    onResolved = route.get("on_resolved").text();
  }

  /** The route that a checked source defines. Cached. */
  public static Route of(Json source) {
    return (Route) Trigger.of(source);
  }

  /** What a valid definition is unlikely to mean. */
  public static List<Mistake> suspects(JsonNode definition) {
    var found = new ArrayList<Mistake>();
    LabelMatcher.warn(Field.root(definition, "a route", found).get("matchers"));
    return found;
  }

  /** The first is the default. */
  private static String choice(Field field, String... words) {
    return Objects.toString(field.oneOf(List.of(words)), words[0]);
  }

  private static Map<String, String> texts(Field object) {
    var texts = new TreeMap<String, String>();
    object.members().forEach((name, text) -> texts.put(name, Objects.toString(text.text(), "")));
    return texts;
  }

  private static RouteValue readLabel(String name, Field label) {
    if (!Names.NAME.matcher(name).matches()) {
      label.reject(label.label() + " cannot name a label.", "Use the form " + Names.NAME + ".");
    }
    RouteValue value = RouteValue.read(label);
    switch (value) {
      case RouteValue.Part part ->
          label.expect(!part.isObject(), "a text of the alert", "Name one, as labels.service.");
      case RouteValue.Constant(var constant) ->
          label
              .get("value")
              .expect(
                  constant.isTextual() && Labels.fits(constant.textValue()),
                  "a string of at most " + Labels.MAX_VALUE_CHARS + " characters",
                  "Put it in quotes, or shorten it.");
    }
    return value;
  }

  private static Prepare readPrepare(Field prepare) {
    prepare.object(List.of("tool", "ahead", "labels"));
    Field tool = prepare.required("tool", "Name a read tool that lists Prometheus's rules.");
    Field ahead = prepare.get("ahead");
    int known = prepare.mistakes().size();
    long millis = ahead.millis(MAX_AHEAD_MILLIS);
    if (prepare.mistakes().size() == known) {
      ahead.expect(
          millis >= MIN_AHEAD_MILLIS && millis <= MAX_AHEAD_MILLIS, "from 1s to 30s", "Change it.");
    }
    return new Prepare(
        Objects.toString(tool.matching(Names.NAME), ""), millis, texts(prepare.get("labels")));
  }

  @Override
  void checkFit(Field route, @Nullable Runbook started, KnownTools tools) {
    if (prepare != null) {
      boolean known = !tools.complete() || tools.names().contains(prepare.tool());
      route
          .get("prepare")
          .get("tool")
          .expect(
              known && tools.effects().get(prepare.tool()) != ToolEffect.WRITE,
              "a read tool that lists Prometheus's rules",
              "Define one, or name another.");
    }
    if (started == null) {
      return;
    }
    input.checkFit(route.get("input"), started);
    checkLabels(route.get("labels"), started);
    route
        .get("on_resolved")
        .expect(
            onResolved == null || started.signal(onResolved) != null,
            "a signal step of " + started,
            "Add that step, or name another.");
    if (prepare != null && !started.mayBePrepared()) {
      route.get("prepare").reject(started + " lacks `prepare: true`.", "Add it there.");
    } else if (prepare != null && !input.isKnownWhilePending(started)) {
      route
          .get("input")
          .reject(
              "a pending alert has only labels and annotations.",
              "Fill the input from those, or remove \"prepare\".");
    }
  }

  private void checkLabels(Field field, Runbook started) {
    var names = new HashSet<>(started.labels().names());
    for (String name : labels.keySet()) {
      if (!names.add(name)) {
        field.get(name).reject("label \"%s\" is set by %s.".formatted(name, started), "Rename it.");
      }
    }
    if (names.size() > Labels.MAX_COUNT) {
      field.reject(
          "with those of %s there are over %d labels.".formatted(started, Labels.MAX_COUNT),
          "Remove some.");
    }
  }

  /** As in Alertmanager, a missing label equals an empty one. */
  public boolean matches(Map<String, String> alertLabels) {
    return matchers.stream().allMatch(it -> it.matches(alertLabels.getOrDefault(it.name(), "")));
  }

  public RouteInput input() {
    return input;
  }

  /** A part that the alert lacks, or that no label could hold, gives no label. */
  public SortedMap<String, String> labelsFor(AlertParts alert) {
    var values = new TreeMap<String, String>();
    labels.forEach(
        (name, label) -> {
          JsonNode value = label.in(alert);
          if (value != null && Labels.fits(value.asText())) {
            values.put(name, value.asText());
          }
        });
    return values;
  }

  /** As a document spells it. */
  public String mode() {
    return mode;
  }

  /** As a document spells it. */
  public String priority() {
    return priority;
  }

  /** Null unless its workflows are prepared while their alerts are pending. */
  public @Nullable Prepare prepare() {
    return prepare;
  }

  @Override
  public @Nullable String tool() {
    return prepare == null ? null : prepare.tool();
  }

  /** The signal of its runbook that gets the resolved alert. */
  public @Nullable String onResolved() {
    return onResolved;
  }
}
