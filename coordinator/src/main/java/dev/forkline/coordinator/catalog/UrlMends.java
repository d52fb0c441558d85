package dev.forkline.coordinator.catalog;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.runbook.Json;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The tools of which one change alters only the {@code url}, while no caller changes with them.
 * Nothing has been written for the new path, so it is the old one's new address, for retired
 * versions too. A path that changes together with a caller may mean something else.
 */
final class UrlMends {
  private record Mend(String fromPath, String toUrl) {}

  private final Map<String, Mend> mends = new HashMap<>();

  UrlMends(Namespace before, Namespace after) {
    Set<String> withCaller = calledByChanged(before, after);
    withCaller.addAll(calledByChanged(after, before));
    after
        .tools()
        .forEach(
            (name, tool) -> {
              Json old = before.sourceOfTool(name);
              Json now = tool.current().source();
              if (old != null && !old.equals(now) && !withCaller.contains(name)) {
                String url = now.tree().path("url").asText();
                if (withUrl(old, url).equals(now)) {
                  mends.put(name, new Mend(pathOf(old), url));
                }
              }
            });
  }

  Set<String> tools() {
    return mends.keySet();
  }

  /** A former source of a tool, at the new address if it had the path that is mended. */
  Json applyTo(String tool, Json former) {
    Mend mend = mends.get(tool);
    return mend != null && mend.fromPath.equals(pathOf(former))
        ? withUrl(former, mend.toUrl)
        : former;
  }

  private static Set<String> calledByChanged(Namespace in, Namespace other) {
    var called = new HashSet<String>();
    in.runbooks()
        .forEach(
            (name, runbook) -> {
              if (!other.isCurrent(name, runbook.current().source().digest())) {
                called.addAll(runbook.tools());
              }
            });
    return called;
  }

  /** With the query. */
  private static String pathOf(Json tool) {
    return tool.tree().path("url").asText().replaceFirst("^[^/]*//[^/?]*", "");
  }

  private static Json withUrl(Json tool, String url) {
    return tool.tree() instanceof ObjectNode fields ? Json.inOrder(fields.put("url", url)) : tool;
  }
}
