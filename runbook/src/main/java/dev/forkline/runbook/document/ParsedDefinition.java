package dev.forkline.runbook.document;

import dev.forkline.runbook.Json;
import dev.forkline.runbook.Names;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One version of a definition. Two are equal when their sources are. */
public abstract class ParsedDefinition {
  private final String kind;
  private final Json source;
  private final String name;
  private final @Nullable String description;

  /** Reads what every document has, and reports any field that is not among {@code fields}. */
  protected ParsedDefinition(String kind, List<String> fields, Json source, Field document) {
    this.kind = kind;
    this.source = source;
    document.object(fields);
    document.get("kind").oneOf(List.of(kind));
    description = document.get("description").text();
    Field named = document.required("name", "Give the " + kind + " a name.");
    name = Objects.toString(named.matching(Names.NAME), "");
  }

  public final Json source() {
    return source;
  }

  public final String digest() {
    return source.digest();
  }

  public final String name() {
    return name;
  }

  @Override
  public final boolean equals(@Nullable Object other) {
    return other instanceof ParsedDefinition definition && source.equals(definition.source);
  }

  @Override
  public final int hashCode() {
    return source.hashCode();
  }

  @Override
  public final String toString() {
    return kind + " " + name;
  }

  public @Nullable String description() {
    return description;
  }
}
