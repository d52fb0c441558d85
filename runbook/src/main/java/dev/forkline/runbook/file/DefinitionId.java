package dev.forkline.runbook.file;

import java.util.Comparator;
import java.util.Locale;

/** What tells a definition from the others of its namespace. They sort by kind, then by name. */
public record DefinitionId(Document.Kind kind, String name) implements Comparable<DefinitionId> {
  private static final Comparator<DefinitionId> ORDER =
      Comparator.comparing(DefinitionId::kind).thenComparing(DefinitionId::name);

  /** {@code kind} as a document spells it. */
  public static DefinitionId of(String kind, String name) {
    return new DefinitionId(Document.Kind.valueOf(kind.toUpperCase(Locale.ROOT)), name);
  }

  /** The reverse of {@link #toString}. */
  public static DefinitionId parse(String text) {
    int space = text.indexOf(' ');
    return of(text.substring(0, space), text.substring(space + 1));
  }

  @Override
  public int compareTo(DefinitionId other) {
    return ORDER.compare(this, other);
  }

  /** Such as "tool logs". The catalog stores it in this form. */
  @Override
  public String toString() {
    return kind.word() + " " + name;
  }
}
