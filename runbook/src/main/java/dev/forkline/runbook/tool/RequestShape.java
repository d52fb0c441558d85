package dev.forkline.runbook.tool;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.document.KeyOrder;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.expression.Variable;
import java.net.URI;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a tool that a runbook is written for: what a call asks, and how its reply is read. An
 * older version of a runbook keeps that part, while the rest follows the tool's current definition.
 */
public final class RequestShape {
  /**
   * Which server gets the calls, as whom, how many and for how long, and what is declared of the
   * server.
   */
  private static final List<String> CURRENT =
      List.of(
          "description",
          "pool",
          "url",
          "tls",
          "oauth",
          "aws",
          "fresh_for",
          "uncached",
          "share_for",
          "timeout",
          "retry_for",
          "max_concurrency",
          "max_rate",
          "max_burst",
          "max_rate_per",
          "deduplicates",
          "not_applied",
          "affects",
          "settle",
          "never_guess");

  private static final List<String> NOT_SENT =
      List.of("output", "outcome", "replies", "ignore_spare_args");

  /** Stands as the description of a definition that must not be called. It can be stored. */
  private static final String STRANDED =
      "the tool has been redefined so that the request of this version of the runbook no longer fits it, and the call was not made. Start a new workflow";

  private static final Set<String> LOGIN_HEADERS = Set.of("authorization", "cookie");

  /** Every call of an older workflow asks, and nearly always about one of a few pairs. */
  private static final Cache<List<String>, Tool> JOINED =
      CacheBuilder.newBuilder().maximumSize(1_024).softValues().build();

  private RequestShape() {}

  /** Whether a runbook could tell one of these definitions from the other. */
  public static boolean differs(Tool one, Tool other) {
    return !shapeOf(one).equals(shapeOf(other));
  }

  /**
   * The current definition with the older one's shape, or a {@link #stranded} one if they do not
   * fit. Both have the same effect.
   */
  public static Tool keep(Tool older, Tool current) {
    if (older.equals(current)) {
      return current;
    }
    return JOINED
        .asMap()
        .computeIfAbsent(List.of(older.digest(), current.digest()), _ -> join(older, current));
  }

  /**
   * The same, marked as having no place left to go to. So it has another digest, and no early call
   * of the unmarked one counts for it.
   */
  public static Tool stranded(Tool older) {
    return Tool.of(KeyOrder.ofDefinition(source(older).put("description", STRANDED)));
  }

  /** Why no call may be begun with this definition, or null. */
  public static @Nullable String whyStranded(Tool tool) {
    return STRANDED.equals(tool.description()) ? STRANDED : null;
  }

  private static Tool join(Tool older, Tool current) {
    if ((older.command() == null) != (current.command() == null)) {
      return stranded(older);
    }
    ObjectNode old = source(older);
    ObjectNode joined = source(older).remove(CURRENT).setAll(source(current).retain(CURRENT));
    joined.remove("headers");
    ObjectNode headers = headers(older, current);
    if (!headers.isEmpty()) {
      joined.set("headers", headers);
    }
    keepFromGuessing(old.path("never_guess"), joined);
    if (older.command() == null) {
      joined.put("url", originOf(current.url()) + restOf(older.url()));
    }
    if (older.maxRatePer() != null && !older.maxRatePer().equals(current.maxRatePer())) {
      // Its steps still pass that argument. The gate goes by the catalog's limits all the same.
      joined.setAll(source(older).retain("max_rate", "max_rate_per"));
    }
    readAsFreshAsBoth(older, current, joined);
    if (!requestOf(older).equals(requestOf(current))) {
      declareOnlyWhatBothDo(older, current, joined);
    }
    if (differs(older, current)) {
      takeBack("settle", older, joined); // Today's check is written for today's request and output.
    }
    Json source = KeyOrder.ofDefinition(joined);
    try {
      return Tool.of(source);
    } catch (IllegalArgumentException e) {
      return stranded(older); // Its request cannot be made with today's kind of credentials.
    }
  }

  /** A header can pick an operation or a tenant, so only credentials are current. */
  private static ObjectNode headers(Tool older, Tool current) {
    ObjectNode headers = source(older).withObjectProperty("headers");
    headers.properties().removeIf(header -> isCredential(older, header.getKey()));
    source(current)
        .path("headers")
        .forEachEntry(
            (name, value) -> {
              if (isCredential(current, name)) {
                headers.properties().removeIf(header -> header.getKey().equalsIgnoreCase(name));
                headers.set(name, value);
              }
            });
    return headers;
  }

  private static boolean isCredential(Tool tool, String header) {
    Template value = Objects.requireNonNull(tool.endpoint().headers().get(header));
    return !reads(value, Variable.ARGS)
        && (reads(value, Variable.SECRETS)
            || LOGIN_HEADERS.contains(header.toLowerCase(Locale.ROOT)));
  }

  private static boolean reads(Template value, Variable variable) {
    return value.accesses().anyMatch(access -> access.variable() == variable);
  }

  /** The current marks may name the arguments and outputs otherwise. */
  private static void keepFromGuessing(JsonNode older, ObjectNode joined) {
    older.forEachEntry(
        (part, marked) -> {
          ObjectNode marks = joined.withObjectProperty("never_guess");
          JsonNode now = marks.path(part);
          if (marked.booleanValue() || now.booleanValue()) {
            marks.put(part, true);
          } else {
            Stream.concat(now.valueStream(), marked.valueStream())
                .distinct()
                .forEach(marks.putArray(part)::add);
          }
        });
  }

  /**
   * These may have been loosened for a newer version, whose reads decide less or have other names.
   */
  private static void readAsFreshAsBoth(Tool older, Tool current, ObjectNode joined) {
    if (older.freshForMillis() < current.freshForMillis()) {
      takeBack("fresh_for", older, joined);
    }
    if (!older.isUncached() && joined.path("uncached").asBoolean(true)) {
      takeBack("uncached", older, joined); // A cache may keep the older request's path alone.
    }
    if (older.sharesOnlyFresh() != current.sharesOnlyFresh()) {
      joined.remove("share_for"); // Each allows a call that the other forbids.
    } else if (older.shareForMillis() < current.shareForMillis()) {
      takeBack("share_for", older, joined);
    }
    if (!source(older).path("affects").equals(joined.path("affects"))) {
      joined.remove("affects");
    }
  }

  private static void takeBack(String field, Tool older, ObjectNode joined) {
    joined.remove(field);
    joined.setAll(source(older).retain(field));
  }

  /** What is declared of today's request, such as that it carries its key, is no proof. */
  private static void declareOnlyWhatBothDo(Tool older, Tool current, ObjectNode joined) {
    ObjectNode old = source(older);
    if (older.deduplicatesMillis() < current.deduplicatesMillis()) {
      takeBack("deduplicates", older, joined);
    }
    if (!old.path("not_applied").equals(joined.path("not_applied"))) {
      IntStream.rangeClosed(300, 599)
          .filter(status -> older.notApplied(status) && current.notApplied(status))
          .forEach(joined.putArray("not_applied")::add);
    }
  }

  private static Json shapeOf(Tool tool) {
    return KeyOrder.ofDefinition(withoutCurrent(tool));
  }

  private static Json requestOf(Tool tool) {
    return KeyOrder.ofDefinition(withoutCurrent(tool).remove(NOT_SENT));
  }

  private static ObjectNode withoutCurrent(Tool tool) {
    ObjectNode shape = source(tool).remove(CURRENT);
    shape.put("url", restOf(tool.url())).remove("effect");
    shape
        .withObjectProperty("headers")
        .properties()
        .removeIf(header -> isCredential(tool, header.getKey()));
    return shape;
  }

  private static String originOf(URI url) {
    return url.getScheme() + "://" + url.getRawAuthority();
  }

  private static String restOf(URI url) {
    return url.toString().substring(originOf(url).length());
  }

  private static ObjectNode source(Tool tool) {
    return (ObjectNode) tool.source().tree();
  }
}
