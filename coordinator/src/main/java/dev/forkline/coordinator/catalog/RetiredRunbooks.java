package dev.forkline.coordinator.catalog;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.runbook.Json;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The versions of runbooks that were replaced or deleted, each with the tools that stood beside it
 * last. Its open workflows go on making those tools' requests.
 *
 * @param versions oldest first
 * @param formerTools the sources that they name and that are not current, by digest
 */
@Since(Formats.FOURTH)
public record RetiredRunbooks(List<Retired> versions, Map<String, Json> formerTools) {
  static final RetiredRunbooks NONE = new RetiredRunbooks(List.of(), Map.of());

  /**
   * One version.
   *
   * @param source the digest of its source
   * @param tools the digests of its tools' sources, by name
   */
  @Since(Formats.FOURTH)
  public record Retired(String runbook, String source, Map<String, String> tools) {}

  /** What is to be kept once a namespace has changed in this way. Null stands for nothing. */
  static @Nullable RetiredRunbooks across(Namespace before, Namespace after) {
    var all = new ArrayList<>(before.retiredSoFar().versions);
    new TreeMap<>(before.runbooks())
        .forEach(
            (name, runbook) -> {
              String source = runbook.current().source().digest();
              if (!runbook.tools().isEmpty() && !after.isCurrent(name, source)) {
                var tools = new TreeMap<String, String>();
                for (String tool : runbook.tools()) {
                  tools.put(tool, requireNonNull(before.sourceOfTool(tool)).digest());
                }
                all.add(new Retired(name, source, Collections.unmodifiableMap(tools)));
              }
            });
    all.removeIf(version -> after.isCurrent(version.runbook, version.source));
    if (all.isEmpty()) {
      return null;
    }
    var mends = new UrlMends(before, after);
    var mended = new HashMap<String, Json>();
    all.replaceAll(version -> mend(version, mends, before, mended));
    var made = new HashMap<String, Json>();
    mended.values().forEach(source -> made.put(source.digest(), source));
    return latestOf(
        all,
        (name, digest) ->
            made.containsKey(digest) ? made.get(digest) : toolIn(before, name, digest),
        after);
  }

  /** {@code mended} has what each source has become so far, by its digest. */
  private static Retired mend(
      Retired version, UrlMends mends, Namespace in, Map<String, Json> mended) {
    if (Collections.disjoint(mends.tools(), version.tools.keySet())) {
      return version;
    }
    var tools = new TreeMap<>(version.tools);
    tools.replaceAll(
        (name, digest) ->
            mended
                .computeIfAbsent(digest, _ -> mends.applyTo(name, toolIn(in, name, digest)))
                .digest());
    return new Retired(version.runbook, version.source, Collections.unmodifiableMap(tools));
  }

  private static RetiredRunbooks latestOf(
      List<Retired> all, BiFunction<String, String, Json> sources, Namespace after) {
    var former = new TreeMap<String, Json>();
    long bytes = 0;
    int kept = 0;
    for (Retired version : all.reversed()) {
      var added = new HashMap<String, Json>();
      version.tools.forEach(
          (name, digest) -> {
            if (!former.containsKey(digest) && current(after, name, digest) == null) {
              added.put(digest, sources.apply(name, digest));
            }
          });
      bytes += added.values().stream().mapToLong(Json::size).sum();
      if (kept == CatalogLimits.KEPT_RETIRED_VERSIONS
          || bytes > CatalogLimits.KEPT_FORMER_TOOL_BYTES) {
        break;
      }
      former.putAll(added);
      kept++;
    }
    return new RetiredRunbooks(
        List.copyOf(all.subList(all.size() - kept, all.size())),
        Collections.unmodifiableMap(former));
  }

  /** The source of a tool that a retired version of this namespace names. */
  static Json toolIn(Namespace in, String name, String digest) {
    Json current = current(in, name, digest);
    return current != null ? current : requireNonNull(in.retiredSoFar().formerTools.get(digest));
  }

  private static @Nullable Json current(Namespace in, String tool, String digest) {
    Json source = in.sourceOfTool(tool);
    return source != null && source.digest().equals(digest) ? source : null;
  }
}
