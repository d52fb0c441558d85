package dev.forkline.api.admin;

import dev.forkline.api.http.Answer;
import dev.forkline.api.http.Exchange;
import dev.forkline.api.http.Fields;
import dev.forkline.api.http.ProblemException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Shows the cluster, changes its members, backs it up, and gets it out of a recovery. */
public final class Cluster {
  private static final Answer OK = Answer.ok(Map.of("status", "ok"));

  private Cluster() {}

  public static CompletableFuture<Answer> health(Exchange exchange) {
    return CompletableFuture.completedFuture(OK);
  }

  public static Answer readiness(Exchange exchange) {
    String waitingFor = exchange.coordinator().whyNotReady();
    if (waitingFor != null) {
      throw new ProblemException(503, waitingFor);
    }
    return OK;
  }

  public static Answer status(Exchange exchange) {
    return Answer.ok(view(exchange));
  }

  public static Answer remove(Exchange exchange) {
    String id = exchange.path("node");
    exchange
        .changes()
        .makeAndNote(
            command -> exchange.coordinator().removeCoordinator(id, command),
            "removed coordinator " + id);
    return new Answer.Document(202, view(exchange));
  }

  public static Answer readmit(Exchange exchange) {
    String id = exchange.path("node");
    exchange
        .changes()
        .makeAndNote(
            command -> exchange.coordinator().readmitCoordinator(id, command),
            "readmitted coordinator " + id);
    return status(exchange);
  }

  public static Answer goOn(Exchange exchange) {
    Fields body = exchange.body().only("accept_loss");
    if (!body.flag("accept_loss", false)) {
      throw body.wrong(
          "accept_loss", "must be true: whatever only the missing replicas held will be lost");
    }
    Map<Integer, String> groups = exchange.coordinator().resumeRecovery().join();
    int resumed = Collections.frequency(groups.values(), "resumed");
    exchange
        .changes()
        .note("let " + resumed + " recovering groups go on without their missing replicas");
    return Answer.ok(Map.of("groups", new TreeMap<>(groups)));
  }

  public static Answer backUp(Exchange exchange) {
    OutputStream zip = exchange.download("application/zip");
    exchange.changes().note("asked for a backup");
    try {
      exchange.coordinator().backup(zip);
      zip.flush();
    } catch (IOException e) {
      throw new ProblemException(503, "The backup failed: " + e.getMessage());
    }
    return Answer.NO_CONTENT;
  }

  private static ClusterView view(Exchange exchange) {
    return ClusterView.of(exchange.coordinator().status().join(), exchange.coordinator());
  }
}
