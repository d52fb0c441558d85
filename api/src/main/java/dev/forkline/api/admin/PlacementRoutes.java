package dev.forkline.api.admin;

import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.ProblemException;
import dev.forkline.api.http.RequestFields;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.codec.Formats;
import dev.forkline.transport.config.NodeConfig;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Shows and sets where shards are led, and how many replicas each has. */
public final class PlacementRoutes {
  private PlacementRoutes() {}

  public static ApiAnswer get(ApiRequest apiRequest) {
    return ApiAnswer.ok(apiRequest.coordinator().placement());
  }

  public static ApiAnswer put(ApiRequest apiRequest) {
    RequestFields body = apiRequest.body().only("lead_in", "replicas");
    List<String> leadIn =
        body.has("lead_in")
            ? body.names("lead_in", NodeConfig.NAME, Topology.MAX_COORDINATORS)
            : null;
    Integer replicas = body.has("replicas") ? body.integer("replicas", 1, 5) : null;
    if (apiRequest.coordinator().format() < Formats.SIXTH) {
      throw new ProblemException(503, Formats.needsUpgrade("Setting the placement"));
    }
    apiRequest
        .changes()
        .makeAndNote(
            command -> apiRequest.coordinator().place(leadIn, replicas, command),
            describe(leadIn, replicas));
    return get(apiRequest);
  }

  private static String describe(@Nullable List<String> leadIn, @Nullable Integer replicas) {
    var parts = new ArrayList<>(List.of("set the placement"));
    if (leadIn != null) {
      parts.add("leaders in " + (leadIn.isEmpty() ? "any region" : String.join(" or ", leadIn)));
    }
    if (replicas != null) {
      parts.add(replicas + " replicas");
    }
    return String.join(", ", parts);
  }
}
