package dev.forkline.api;

import dev.forkline.api.admin.SignInRoutes;
import dev.forkline.api.alerts.DeferredAlerts;
import dev.forkline.api.alerts.PendingWatches;
import dev.forkline.api.alerts.Webhook;
import dev.forkline.api.http.ApiLimits;
import dev.forkline.api.http.Gatekeeper;
import dev.forkline.api.http.Route;
import dev.forkline.api.http.Server;
import dev.forkline.api.observe.Advice;
import dev.forkline.api.observe.CommitCounts;
import dev.forkline.api.observe.Metrics;
import dev.forkline.api.observe.Observers;
import dev.forkline.api.observe.RepeatedSteps;
import dev.forkline.api.observe.Statistics;
import dev.forkline.api.observe.Tracing;
import dev.forkline.api.oidc.Issuer;
import dev.forkline.api.workflows.WorkflowRoutes;
import dev.forkline.coordinator.Coordinator;
import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.shard.Observer;
import dev.forkline.transport.Address;
import dev.forkline.transport.config.NodeConfig;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A running coordinator with the API in front of it. */
public final class ApiNode implements AutoCloseable {
  private final Coordinator coordinator;
  private final Tracing tracing;
  private final List<Route> routes;
  private final @Nullable Issuer issuer;
  private final Server server;
  private final PendingWatches watches;
  private final DeferredAlerts deferredAlerts;

  /** Starts the coordinator, which tells {@code observer} what it commits. */
  interface Starter {
    Coordinator start(NodeConfig config, Observer observer) throws IOException;
  }

  /** Returns once the API listens. It answers 503 until the cluster can serve. */
  public static ApiNode start(NodeConfig config) throws IOException {
    return new ApiNode(
        config,
        Coordinator::start,
        Tracing.fromEnvironment(config.id()),
        ApiLimits.Patience.DEFAULT,
        ApiLimits.Memory.DEFAULT);
  }

  ApiNode(
      NodeConfig config,
      Starter starter,
      Tracing tracing,
      ApiLimits.Patience patience,
      ApiLimits.Memory memory)
      throws IOException {
    if (!(config.duties() instanceof NodeConfig.Coordinator duties)) {
      throw new IllegalArgumentException(
          "The config of " + config.id() + " is not a coordinator's.");
    }
    this.tracing = tracing;
    var tallies = new CommitCounts(CommitCounts.NAMES_IN_STATISTICS, ClusterClock::monotonicMillis);
    var exposed = new CommitCounts(CommitCounts.NAMES_IN_METRICS, ClusterClock::monotonicMillis);
    var repeated = new RepeatedSteps();
    var metrics = new Metrics(exposed);
    deferredAlerts = new DeferredAlerts(tracing);
    coordinator =
        starter.start(
            config,
            new Observers(
                List.of(
                    tallies, exposed, repeated, metrics, tracing, deferredAlerts, new Advice())));
    metrics.watch(coordinator, config.tls());
    issuer = duties.oidc() == null ? null : Issuer.follow(duties.oidc());
    routes =
        new Routes(
                new WorkflowRoutes(tracing),
                new Webhook(tracing),
                new Statistics(coordinator, tallies, repeated),
                metrics,
                new SignInRoutes(issuer))
            .all();
    try {
      server =
          Server.start(
              new Server.Settings(duties.api(), config.tls(), patience, memory),
              coordinator,
              new Gatekeeper(coordinator, config.token(), issuer),
              routes,
              metrics);
    } catch (IOException e) {
      closeIssuer();
      coordinator.close();
      throw e;
    }
    deferredAlerts.startOn(coordinator);
    watches = new PendingWatches(coordinator);
    LoggerFactory.getLogger(ApiNode.class)
        .info(
            "Coordinator {} serves the API at {}://{}",
            config.id(),
            config.tls() == null ? "http" : "https",
            dialled(duties));
  }

  /** A wildcard is no address to give a client, but the name that other nodes use is one. */
  private static Address dialled(NodeConfig.Coordinator duties) {
    Address api = duties.api();
    return api.isWildcard() ? new Address(duties.advertise().host(), api.port()) : api;
  }

  List<Route> routes() {
    return routes;
  }

  /** Gives its shards away first, so that the requests still open find their new leaders. */
  @Override
  public void close() {
    watches.close();
    deferredAlerts.close();
    coordinator.handOff();
    server.close();
    coordinator.close();
    tracing.close();
    closeIssuer();
  }

  private void closeIssuer() {
    if (issuer != null) {
      issuer.close();
    }
  }
}
