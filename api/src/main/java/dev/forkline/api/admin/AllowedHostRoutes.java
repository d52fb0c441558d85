package dev.forkline.api.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.RequestFields;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.HostLimit;
import dev.forkline.coordinator.catalog.Namespace;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.HostPattern;
import dev.forkline.runbook.tool.Tool;
import java.util.List;

/** Sets and shows the hosts that a namespace's tools may call. */
public final class AllowedHostRoutes {
  private static final int MAX_LIST_BYTES = 16 << 10;
  private static final List<String> ALL = List.of("*");

  private AllowedHostRoutes() {}

  /**
   * @param barredTools those that were defined before the limit, and whose calls now fail
   */
  private record View(List<String> allow, List<String> barredTools) {}

  public static ApiAnswer get(ApiRequest apiRequest) {
    Namespace in = apiRequest.definitions();
    return ApiAnswer.ok(
        new View(
            in.hosts() == null ? ALL : in.hosts().allow(),
            in.barredTools().stream().map(Tool::name).sorted().toList()));
  }

  public static ApiAnswer put(ApiRequest apiRequest) {
    RequestFields body = apiRequest.body().only("allow");
    JsonNode list = body.json("allow", Json.NULL, MAX_LIST_BYTES).tree();
    if (!list.isArray() || list.size() > HostLimit.MAX_PATTERNS) {
      throw body.wrong("allow", "must be a list of at most " + HostLimit.MAX_PATTERNS + " hosts");
    }
    for (JsonNode host : list) {
      if (!host.isTextual() || HostPattern.parse(host.textValue()) == null) {
        throw body.wrong(
            "allow",
            "holds "
                + host
                + ". Write a name, *.domain, an address or a CIDR block, with or without a port");
      }
    }
    List<String> allow = list.valueStream().map(JsonNode::textValue).toList();
    apiRequest.change(
        new Change.LimitHosts(
            apiRequest.namespace(), allow.equals(ALL) ? null : new HostLimit(allow)));
    return get(apiRequest);
  }
}
