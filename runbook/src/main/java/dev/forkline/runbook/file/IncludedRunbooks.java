package dev.forkline.runbook.file;

import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.Names;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.document.Includes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the runbooks that a document includes, among those read with it and those that are stored.
 */
final class IncludedRunbooks {
  private final Map<String, UncheckedDocument> drafts = new HashMap<>();
  private final Function<String, @Nullable Json> store;
  private final Function<UncheckedDocument, @Nullable Json> checker;
  private final Map<String, Optional<Json>> stored = new HashMap<>();
  private final Map<String, Set<String>> links = new HashMap<>();
  private final Map<String, Integer> depths = new HashMap<>();

  /** How many documents are waiting for one that they include to be checked. */
  private int waiting;

  /** {@code checker} gives a draft's source, with what it includes, unless it has a mistake. */
  IncludedRunbooks(
      List<UncheckedDocument> all,
      Function<String, @Nullable Json> store,
      Function<UncheckedDocument, @Nullable Json> checker) {
    all.stream()
        .filter(draft -> draft.kind() == Document.Kind.RUNBOOK)
        .forEach(draft -> drafts.putIfAbsent(draft.text("name"), draft));
    this.store = store;
    this.checker = checker;
  }

  /** The source to store. Each runbook that it lacks has a mistake that says why. */
  Json join(UncheckedDocument draft, Field runbook, Json withCopies) {
    Map<String, Field> copies = runbook.get(Includes.FIELD).members();
    Json written = Includes.written(withCopies);
    var sources = new TreeMap<String, Json>();
    var named = new HashSet<String>();
    long bytes = written.size();
    for (Field include : Includes.namedIn(runbook)) {
      String name = include.node().asText();
      Json source =
          Names.NAME.matcher(name).matches() && named.add(name)
              ? find(include, draft, copies.remove(name))
              : null;
      bytes += source == null ? 0 : source.size();
      if (bytes > Limits.MAX_DOCUMENT_BYTES) {
        include.reject(
            "with the runbooks that it includes, it is larger than the limit of "
                + Limits.MAX_DOCUMENT_BYTES
                + " bytes.",
            "Make them smaller.");
        break;
      }
      if (source != null) {
        sources.put(name, source);
      }
    }
    copies.values().forEach(copy -> copy.reject("no step includes this copy.", "Remove it."));
    return Includes.joined(written, sources);
  }

  /** {@code copy} is the one that the includer brings along, as an exported runbook may. */
  private @Nullable Json find(Field include, UncheckedDocument within, @Nullable Field copy) {
    String name = include.node().asText();
    String includer = within.text("name");
    String what = "runbook \"" + name + "\"";
    if (copy == null
        ? leadsTo(name, includer)
        : name.equals(includer) || Includes.namesWithin(copy.node()).anyMatch(includer::equals)) {
      include.reject(
          name.equals(includer)
              ? "a runbook cannot include itself."
              : what + " includes this one in turn, and a runbook cannot include itself.",
          "Recursion has no bound. Use repeat.");
      return null;
    }
    UncheckedDocument draft =
        copy == null
            ? drafts.get(name)
            : new UncheckedDocument(
                within.file(), within.tree().member(Includes.FIELD).member(name));
    if (copy != null
        && draft != null
        && !(draft.kind() == Document.Kind.RUNBOOK && draft.text("name").equals(name))) {
      copy.reject("this is no copy of " + what + ".", "Remove it, to include that as it is now.");
      return null;
    }
    boolean tooDeep = waiting >= Limits.MAX_INCLUDE_DEPTH;
    waiting++;
    Json source = tooDeep ? null : draft != null ? checker.apply(draft) : stored(name);
    waiting--;
    if (tooDeep
        || (source != null
            && depths.computeIfAbsent(name, _ -> Includes.depthOf(source.tree()))
                >= Limits.MAX_INCLUDE_DEPTH)) {
      include.reject(
          "includes are nested over " + Limits.MAX_INCLUDE_DEPTH + " deep.",
          "Include the inner ones directly.");
      return null;
    }
    if (source == null && copy != null) {
      copy.reject(
          "this copy of " + what + " has mistakes.", "Remove it, to include that as it is now.");
    } else if (source == null && draft != null) {
      include.reject(what + " has mistakes.", "Mend those first.");
    } else if (source == null) {
      include.reject(
          "unknown " + what + ".", "Define it first, or give it together with this one.");
    }
    return source;
  }

  /** Null if none of this name is stored. */
  @Nullable Json stored(String name) {
    return stored.computeIfAbsent(name, _ -> Optional.ofNullable(store.apply(name))).orElse(null);
  }

  /** Through the copies that stored ones carry, or through any runbook as it is now. */
  private boolean leadsTo(String from, String to) {
    var seen = new HashSet<>(Set.of(from));
    var due = new ArrayDeque<>(seen);
    while (!due.isEmpty() && !seen.contains(to)) {
      links.computeIfAbsent(due.remove(), this::includedBy).stream()
          .filter(seen::add)
          .forEach(due::add);
    }
    return seen.contains(to);
  }

  private Set<String> includedBy(String name) {
    UncheckedDocument draft = drafts.get(name);
    Stream<String> names =
        draft != null
            ? Includes.namedIn(Field.root(draft.tree().root(), "", new ArrayList<>())).stream()
                .map(include -> include.node().asText())
                .filter(Names.NAME.asMatchPredicate())
            : Stream.ofNullable(stored(name))
                .flatMap(source -> Includes.namesWithin(source.tree()));
    return names.collect(Collectors.toSet());
  }
}
