package dev.forkline.api;

import static dev.forkline.api.http.Access.ADMIN;
import static dev.forkline.api.http.Access.ANY;
import static dev.forkline.api.http.Access.APPROVE;
import static dev.forkline.api.http.Access.CLUSTER_ADMIN;
import static dev.forkline.api.http.Access.CLUSTER_APPROVE;
import static dev.forkline.api.http.Access.CLUSTER_READ;
import static dev.forkline.api.http.Access.NONE;
import static dev.forkline.api.http.Access.READ;
import static dev.forkline.api.http.Access.RUN;
import static dev.forkline.api.http.Handler.blocking;
import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;
import static io.vertx.core.http.HttpMethod.PUT;

import dev.forkline.api.admin.Apply;
import dev.forkline.api.admin.Audit;
import dev.forkline.api.admin.Cluster;
import dev.forkline.api.admin.Controls;
import dev.forkline.api.admin.Hosts;
import dev.forkline.api.admin.Namespaces;
import dev.forkline.api.admin.Quotas;
import dev.forkline.api.admin.Runbooks;
import dev.forkline.api.admin.ServerLimits;
import dev.forkline.api.admin.Tokens;
import dev.forkline.api.admin.Tools;
import dev.forkline.api.alerts.AlertRoutes;
import dev.forkline.api.alerts.Webhook;
import dev.forkline.api.http.Access;
import dev.forkline.api.http.Route;
import dev.forkline.api.observe.Metrics;
import dev.forkline.api.observe.Statistics;
import dev.forkline.api.workflows.Bulk;
import dev.forkline.api.workflows.EventStream;
import dev.forkline.api.workflows.Listing;
import dev.forkline.api.workflows.Workflows;
import dev.forkline.coordinator.catalog.Level;
import java.util.List;
import java.util.stream.Stream;

/** Every route, with who may use it. They are tried in order, so the busiest come first. */
record Routes(Workflows workflows, Webhook webhook, Statistics statistics, Metrics metrics) {
  private static final String NAMESPACE = "/v1/namespaces/{namespace}";
  private static final String WORKFLOW = NAMESPACE + "/workflows/{id}";
  private static final String TOOL = NAMESPACE + "/tools/{name}";
  private static final String RUNBOOK = NAMESPACE + "/runbooks/{name}";
  private static final String CLUSTER = "/v1/cluster";
  private static final String[] PAGE = {"limit", "cursor"};
  private static final String[] LISTING = {
    "status", "runbook", "since", "until", "limit", "cursor"
  };

  List<Route> all() {
    return Stream.of(
            ofWorkflows(),
            ofDefinitions(),
            controls(CLUSTER, Level.Kind.CLUSTER, CLUSTER_ADMIN),
            controls(NAMESPACE, Level.Kind.NAMESPACE, ADMIN),
            controls(RUNBOOK, Level.Kind.RUNBOOK, ADMIN),
            controls(TOOL, Level.Kind.TOOL, ADMIN),
            access("/v1", CLUSTER_ADMIN),
            access(NAMESPACE, ADMIN),
            ofCluster(),
            ofNode())
        .flatMap(List::stream)
        .toList();
  }

  private List<Route> ofWorkflows() {
    return List.of(
        Route.of(GET, WORKFLOW, READ, Workflows::get).withQuery("wait", "while", "after", "from"),
        Route.of(PUT, WORKFLOW, RUN, workflows::submit).withLargeBody(),
        Route.of(PUT, WORKFLOW + "/preparation", RUN, Workflows::prepare).withLargeBody(),
        Route.of(GET, WORKFLOW + "/events", READ, EventStream::follow).withQuery("statuses"),
        Route.of(GET, WORKFLOW + "/timeline", READ, Workflows::timeline).takingTurns(),
        Route.of(POST, WORKFLOW + "/cancel", RUN, Workflows::cancel),
        Route.of(POST, WORKFLOW + "/resume", RUN, Workflows::resume),
        Route.of(POST, WORKFLOW + "/resolve", APPROVE, Workflows::resolve).withLargeBody(),
        Route.of(POST, WORKFLOW + "/approve", APPROVE, e -> Workflows.decide(e, true)),
        Route.of(POST, WORKFLOW + "/refuse", APPROVE, e -> Workflows.decide(e, false)),
        Route.of(POST, NAMESPACE + "/alertmanager", RUN, blocking(webhook::receive)).withUpload(),
        Route.of(GET, NAMESPACE + "/workflows", READ, blocking(Listing::list))
            .takingTurns()
            .withQuery(LISTING),
        Route.of(POST, NAMESPACE + "/bulk/cancel", APPROVE, blocking(Bulk::cancel)),
        Route.of(POST, NAMESPACE + "/bulk/resolve", APPROVE, blocking(Bulk::resolve)),
        Route.of(GET, "/v1/workflows", CLUSTER_READ, blocking(Listing::list))
            .takingTurns()
            .withQuery(LISTING),
        Route.of(POST, "/v1/bulk/cancel", CLUSTER_APPROVE, blocking(Bulk::cancel)),
        Route.of(POST, "/v1/bulk/resolve", CLUSTER_APPROVE, blocking(Bulk::resolve)));
  }

  private List<Route> ofDefinitions() {
    return List.of(
        Route.of(GET, "/v1/namespaces", ANY, blocking(Namespaces::list))
            .takingTurns()
            .withQuery(PAGE),
        Route.of(GET, NAMESPACE, READ, blocking(Namespaces::get)),
        Route.of(PUT, NAMESPACE, CLUSTER_ADMIN, blocking(Namespaces::put)),
        Route.of(DELETE, NAMESPACE, CLUSTER_ADMIN, blocking(Namespaces::delete)),
        Route.of(GET, NAMESPACE + "/hosts", READ, blocking(Hosts::get)),
        Route.of(PUT, NAMESPACE + "/hosts", CLUSTER_ADMIN, blocking(Hosts::put)),
        Route.of(GET, NAMESPACE + "/quota", READ, blocking(Quotas::get)),
        Route.of(PUT, NAMESPACE + "/quota", CLUSTER_ADMIN, blocking(Quotas::put)),
        Route.of(DELETE, NAMESPACE + "/quota", CLUSTER_ADMIN, blocking(Quotas::delete)),
        Route.of(POST, NAMESPACE + "/apply", ADMIN, blocking(Apply::post))
            .takingTurns()
            .withLargeBody(),
        Route.of(GET, NAMESPACE + "/tools", READ, blocking(Tools::list)).takingTurns(),
        Route.of(GET, TOOL, READ, blocking(Tools::get)),
        Route.of(PUT, TOOL, ADMIN, blocking(Tools::put)).takingTurns().withLargeBody(),
        Route.of(DELETE, TOOL, ADMIN, blocking(Tools::delete)),
        Route.of(GET, NAMESPACE + "/runbooks", READ, blocking(Runbooks::list)).takingTurns(),
        Route.of(GET, RUNBOOK, READ, blocking(Runbooks::get)).withQuery("version"),
        Route.of(PUT, RUNBOOK, ADMIN, blocking(Runbooks::put)).takingTurns().withLargeBody(),
        Route.of(DELETE, RUNBOOK, ADMIN, blocking(Runbooks::delete)),
        Route.of(GET, NAMESPACE + "/alert-routes", READ, blocking(AlertRoutes::get)).takingTurns(),
        Route.of(PUT, NAMESPACE + "/alert-routes", ADMIN, blocking(AlertRoutes::put)),
        Route.of(GET, NAMESPACE + "/controls", READ, blocking(Controls::list)).takingTurns(),
        Route.of(GET, NAMESPACE + "/statistics", READ, blocking(statistics::show)).takingTurns());
  }

  private static List<Route> controls(String path, Level.Kind kind, Access access) {
    var controls = new Controls(kind);
    return List.of(
        Route.of(PUT, path + "/hold", access, blocking(controls::hold))
            .withQuery(Controls.IF_HELD_AT),
        Route.of(DELETE, path + "/hold", access, blocking(controls::release))
            .withQuery(Controls.IF_HELD_AT),
        Route.of(PUT, path + "/guessing", access, blocking(controls::setGuessing)),
        Route.of(DELETE, path + "/guessing", access, blocking(controls::resetGuessing)));
  }

  private static List<Route> access(String path, Access access) {
    return List.of(
        Route.of(GET, path + "/tokens", access, blocking(Tokens::list))
            .takingTurns()
            .withQuery(PAGE),
        Route.of(POST, path + "/tokens", access, blocking(Tokens::create)),
        Route.of(DELETE, path + "/tokens/{name}", access, blocking(Tokens::revoke)),
        Route.of(GET, path + "/audit", access, blocking(Audit::list))
            .takingTurns()
            .withQuery(PAGE));
  }

  private static List<Route> ofCluster() {
    return List.of(
        Route.of(GET, "/v1/whoami", ANY, blocking(Tokens::whoAmI)),
        Route.of(POST, "/v1/restored-tokens/keep", CLUSTER_ADMIN, blocking(Tokens::keepRestored)),
        Route.of(POST, "/v1/restored-tokens/drop", CLUSTER_ADMIN, blocking(Tokens::dropRestored)),
        Route.of(GET, CLUSTER, CLUSTER_READ, blocking(Cluster::status)).takingTurns(),
        Route.of(GET, CLUSTER + "/servers", CLUSTER_READ, blocking(ServerLimits::list))
            .takingTurns(),
        Route.of(PUT, CLUSTER + "/servers/{server}", CLUSTER_ADMIN, blocking(ServerLimits::put)),
        Route.of(
            DELETE, CLUSTER + "/servers/{server}", CLUSTER_ADMIN, blocking(ServerLimits::delete)),
        Route.of(GET, CLUSTER + "/controls", CLUSTER_READ, blocking(Controls::list)).takingTurns(),
        Route.of(
            DELETE, CLUSTER + "/coordinators/{node}", CLUSTER_ADMIN, blocking(Cluster::remove)),
        Route.of(PUT, CLUSTER + "/coordinators/{node}", CLUSTER_ADMIN, blocking(Cluster::readmit)),
        Route.of(GET, CLUSTER + "/backup", CLUSTER_ADMIN, blocking(Cluster::backUp)),
        Route.of(POST, CLUSTER + "/go-on", CLUSTER_ADMIN, blocking(Cluster::goOn)));
  }

  private List<Route> ofNode() {
    return List.of(
        Route.of(GET, "/metrics", CLUSTER_READ, blocking(metrics::scrape))
            .takingTurns()
            .inAnOutage(metrics::scrapeNode),
        Route.of(GET, "/healthz", NONE, Cluster::health),
        Route.of(GET, "/readyz", NONE, blocking(Cluster::readiness)),
        Route.of(GET, "/openapi.yaml", NONE, _ -> Assets.serve("/", "openapi.yaml")),
        Route.of(GET, "/", NONE, _ -> Assets.serve("/console/", "index.html")),
        Route.of(GET, "/console/{file}", NONE, e -> Assets.serve("/console/", e.path("file"))));
  }
}
