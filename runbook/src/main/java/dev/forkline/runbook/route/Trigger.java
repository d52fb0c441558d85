package dev.forkline.runbook.route;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Names;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.document.Mistake;
import dev.forkline.runbook.document.ParsedDefinition;
import dev.forkline.runbook.document.SourceCache;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.tool.KnownTools;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A definition that starts a runbook. It is checked against that runbook when either of them
 * changes, and keeps it from being deleted. All kinds are read, stored and applied alike.
 */
public abstract sealed class Trigger extends ParsedDefinition permits Route {
  private static final SourceCache<Trigger> CACHE =
      new SourceCache<>(1_024, source -> read(source, source.tree(), new ArrayList<>()));

  private final String runbook;

  Trigger(String kind, List<String> fields, Json source, Field document) {
    super(kind, fields, source, document);
    Field named = document.required("runbook", "Name the runbook that it starts.");
    runbook = Objects.toString(named.matching(Names.NAME), "");
  }

  /** The trigger that a checked source defines. Cached. */
  public static Trigger of(Json source) {
    return CACHE.get(source);
  }

  /** What is wrong with a definition by itself. */
  public static List<Mistake> check(JsonNode definition) {
    var mistakes = new ArrayList<Mistake>();
    var _ = read(Json.NULL, definition, mistakes);
    return mistakes;
  }

  private static Trigger read(Json source, JsonNode definition, List<Mistake> mistakes) {
    return new Route(source, Field.root(definition, "a route", mistakes));
  }

  /** The name of the runbook that it starts. */
  public final String runbook() {
    return runbook;
  }

  /** The read tool that it calls itself, if any. */
  public abstract @Nullable String tool();

  /**
   * Why it would not work as it is written.
   *
   * @param started null if the runbook is taken on trust
   */
  public final List<Mistake> misfits(@Nullable Runbook started, KnownTools tools) {
    var mistakes = new ArrayList<Mistake>();
    checkFit(Field.root(source().tree(), toString(), mistakes), started, tools);
    return mistakes;
  }

  abstract void checkFit(Field document, @Nullable Runbook started, KnownTools tools);
}
