package dev.forkline.runbook;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.expression.Placeholders;
import dev.forkline.runbook.expression.Vocabulary;
import java.net.URI;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds what release 0.1 could not load in a valid definition. Every node parses the source for
 * itself, so such a definition must wait for the end of an upgrade. In doubt, it counts as newer.
 */
public final class NewerSyntax {
  private static final Set<String> TOOL =
      words(
          """
          kind name description effect url fresh_for timeout retry_for max_concurrency max_rate
          max_burst max_rate_per deduplicates not_applied affects never_guess method path query
          headers body form output outcome tls mcp""");
  private static final Set<String> RUNBOOK =
      words("kind name description inputs deadline steps output on_failure on_doubt");
  private static final Set<String> STEP =
      words(
          """
          id description if tool args for_each until every for idempotency_key idempotency_window
          wait approval on_error on_doubt""");
  private static final Set<String> DURATIONS =
      words("fresh_for timeout retry_for deduplicates deadline every for idempotency_window wait");
  private static final Set<String> BARE_EXPRESSIONS = words("if for_each until output outcome");

  private static final Pattern ONE_PART = Pattern.compile("[\\d.]+[a-z]+");
  private static final Predicate<Vocabulary> OF_AN_ITEM = reading("index");
  private static final Predicate<Vocabulary> OF_A_REPLY = reading("args").or(reading("headers"));
  private static final Predicate<Vocabulary> SECRETS = reading("secrets");

  private NewerSyntax() {}

  /** The name of a field that is newer, or that holds something newer. */
  public static Optional<String> in(Json definition) {
    JsonNode document = definition.tree();
    return (document.has("steps") ? inRunbook(document) : inTool(document)).findFirst();
  }

  /**
   * Whether a leader of a release before format 3 would throw as it plans this runbook's early
   * reads. It looks at no step after the last of them.
   */
  public static boolean stopsOlderPlanners(Function<Step, Tool> tools, Runbook runbook) {
    return runbook.steps().reversed().stream()
        .dropWhile(step -> !Ordering.mayStartEarly(tools, step))
        .anyMatch(Step::stopsOlderPlanners);
  }

  private static Stream<String> inTool(JsonNode tool) {
    boolean read = !tool.path("effect").asText().equals(ToolEffect.WRITE.word());
    return Stream.of(
            inFields(tool, TOOL),
            when(read && tool.has("outcome"), "outcome"),
            when(URI.create(tool.path("url").asText()).getHost() == null, "url"),
            when(uses("path", tool.path("path"), SECRETS), "path"),
            Stream.of("output", "outcome").filter(key -> uses(key, tool.path(key), OF_A_REPLY)))
        .flatMap(found -> found);
  }

  private static Stream<String> inRunbook(JsonNode runbook) {
    return Stream.concat(
        runbook.path("steps").valueStream().flatMap(NewerSyntax::inStep),
        inFields(runbook, RUNBOOK));
  }

  private static Stream<String> inStep(JsonNode step) {
    return Stream.of(
            inFields(step, STEP),
            inFields(step.path("approval"), Set.of("message", "timeout")),
            when(step.has("for_each") && uses("", step, OF_AN_ITEM), "index"))
        .flatMap(found -> found);
  }

  private static Stream<String> inFields(JsonNode object, Set<String> known) {
    return object
        .propertyStream()
        .filter(
            field -> !known.contains(field.getKey()) || isNewer(field.getKey(), field.getValue()))
        .map(field -> field.getKey());
  }

  private static boolean isNewer(String key, JsonNode value) {
    return DURATIONS.contains(key)
        ? !ONE_PART.matcher(value.asText()).matches()
        : uses(key, value, NewerSyntax::callsNewer);
  }

  private static boolean callsNewer(Vocabulary names) {
    return names.roots().contains("json")
        || names.callsAny("dyn", "ceil", "floor", "round", "trunc", "isNaN", "isInf", "isFinite");
  }

  private static boolean uses(String key, JsonNode value, Predicate<Vocabulary> syntax) {
    if (value.isTextual()) {
      String text = value.textValue();
      Stream<String> bare = when(BARE_EXPRESSIONS.contains(key), text);
      return Stream.concat(bare, Placeholders.sourcesIn(text).stream())
          .map(Vocabulary::of)
          .anyMatch(syntax);
    }
    return value.isArray()
        ? value.valueStream().anyMatch(item -> uses("", item, syntax))
        : value.propertyStream().anyMatch(field -> uses(field.getKey(), field.getValue(), syntax));
  }

  private static Stream<String> when(boolean newer, String name) {
    return newer ? Stream.of(name) : Stream.of();
  }

  private static Predicate<Vocabulary> reading(String variable) {
    return names -> names.roots().contains(variable);
  }

  private static Set<String> words(String text) {
    return Set.of(text.split("\\s+"));
  }
}
