package dev.forkline.api.admin;

import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.ProblemException;
import dev.forkline.api.http.RequestFields;
import dev.forkline.coordinator.Coordinator;
import dev.forkline.coordinator.catalog.Restoration;
import dev.forkline.transport.config.NodeConfig;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Shows the cluster, changes its members, backs it up, and gets it out of a recovery. */
public final class ClusterRoutes {
  private static final ApiAnswer OK = ApiAnswer.ok(Map.of("status", "ok"));

  private ClusterRoutes() {}

  private record WentOn(Map<Integer, String> groups, @Nullable String restoreWaitsFor) {}

  private record LeadsView(String status, int shards, List<Integer> leads) {}

  public static CompletableFuture<ApiAnswer> health(ApiRequest apiRequest) {
    if (!apiRequest.query().flag("leads", false)) {
      return CompletableFuture.completedFuture(OK);
    }
    Coordinator.OwnShards own = apiRequest.coordinator().ownShards();
    return CompletableFuture.completedFuture(
        ApiAnswer.ok(new LeadsView("ok", own.shards(), own.leads())));
  }

  public static ApiAnswer readiness(ApiRequest apiRequest) {
    String waitingFor = apiRequest.coordinator().whyNotReady();
    if (waitingFor != null) {
      throw new ProblemException(503, waitingFor);
    }
    return OK;
  }

  public static ApiAnswer status(ApiRequest apiRequest) {
    return ApiAnswer.ok(view(apiRequest));
  }

  public static ApiAnswer remove(ApiRequest apiRequest) {
    String id = apiRequest.path("node");
    apiRequest
        .changes()
        .makeAndNote(
            command -> apiRequest.coordinator().removeCoordinator(id, command),
            "removed coordinator " + id);
    return new ApiAnswer.Document(202, view(apiRequest));
  }

  public static ApiAnswer readmit(ApiRequest apiRequest) {
    apiRequest.body().only();
    String id = apiRequest.path("node");
    apiRequest
        .changes()
        .makeAndNote(
            command -> apiRequest.coordinator().readmitCoordinator(id, command),
            "readmitted coordinator " + id);
    return status(apiRequest);
  }

  public static ApiAnswer grow(ApiRequest apiRequest) {
    int shards = apiRequest.body().only("shards").integer("shards", 1, NodeConfig.MAX_SHARDS);
    apiRequest
        .changes()
        .makeAndNote(
            command -> apiRequest.coordinator().grow(shards, command),
            "ordered " + shards + " shards");
    return new ApiAnswer.Document(202, view(apiRequest));
  }

  public static ApiAnswer cancelGrowth(ApiRequest apiRequest) {
    apiRequest
        .changes()
        .makeAndNote(_ -> apiRequest.coordinator().cancelGrowth(), "cancelled the shards' growth");
    return status(apiRequest);
  }

  public static ApiAnswer init(ApiRequest apiRequest) {
    apiRequest.body().only();
    return ApiAnswer.ok(apiRequest.coordinator().init().join());
  }

  public static ApiAnswer goOn(ApiRequest apiRequest) {
    RequestFields body = apiRequest.body().only("accept_loss", "disks_intact");
    if (!body.flag("accept_loss", false)) {
      throw body.wrong(
          "accept_loss", "must be true: whatever only the missing replicas held will be lost");
    }
    boolean intact = body.flag("disks_intact", false);
    Map<Integer, String> groups = apiRequest.coordinator().resumeRecovery(intact).join();
    int resumed = Collections.frequency(groups.values(), "resumed");
    apiRequest
        .changes()
        .note(
            "let "
                + resumed
                + " recovering groups go on without their missing replicas"
                + (intact ? ", and vouched for the disks" : ""));
    String nextSteps = Restoration.nextSteps(apiRequest.coordinator().catalog().state());
    return ApiAnswer.ok(new WentOn(new TreeMap<>(groups), nextSteps));
  }

  public static ApiAnswer backUp(ApiRequest apiRequest) {
    OutputStream zip = apiRequest.download("application/zip");
    apiRequest.changes().note("asked for a backup");
    try {
      apiRequest.coordinator().backup(zip);
      zip.flush();
    } catch (IOException e) {
      throw new ProblemException(503, "The backup failed: " + e.getMessage());
    }
    return ApiAnswer.NO_CONTENT;
  }

  private static ClusterView view(ApiRequest apiRequest) {
    return ClusterView.of(apiRequest.coordinator().status().join(), apiRequest.coordinator());
  }
}
