package dev.forkline.api;

import static dev.forkline.api.http.Handler.blocking;
import static dev.forkline.api.http.RouteAccess.ADMIN;
import static dev.forkline.api.http.RouteAccess.ANY;
import static dev.forkline.api.http.RouteAccess.APPROVE;
import static dev.forkline.api.http.RouteAccess.CLUSTER_ADMIN;
import static dev.forkline.api.http.RouteAccess.CLUSTER_APPROVE;
import static dev.forkline.api.http.RouteAccess.CLUSTER_READ;
import static dev.forkline.api.http.RouteAccess.DEPLOY;
import static dev.forkline.api.http.RouteAccess.NONE;
import static dev.forkline.api.http.RouteAccess.READ;
import static dev.forkline.api.http.RouteAccess.RUN;
import static dev.forkline.api.http.RouteAccess.SIGNAL;
import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;
import static io.vertx.core.http.HttpMethod.PUT;

import dev.forkline.api.admin.AllowedHostRoutes;
import dev.forkline.api.admin.Apply;
import dev.forkline.api.admin.AuditRoutes;
import dev.forkline.api.admin.BackupRoutes;
import dev.forkline.api.admin.ClusterRoutes;
import dev.forkline.api.admin.ControlRoutes;
import dev.forkline.api.admin.DefinitionRoutes;
import dev.forkline.api.admin.GrantRoutes;
import dev.forkline.api.admin.NamespaceRoutes;
import dev.forkline.api.admin.PlacementRoutes;
import dev.forkline.api.admin.PoolRoutes;
import dev.forkline.api.admin.QuotaRoutes;
import dev.forkline.api.admin.ServerLimits;
import dev.forkline.api.admin.SignInRoutes;
import dev.forkline.api.admin.TokenRoutes;
import dev.forkline.api.admin.WhoAmI;
import dev.forkline.api.alerts.AlertRoutes;
import dev.forkline.api.alerts.Webhook;
import dev.forkline.api.http.Route;
import dev.forkline.api.http.RouteAccess;
import dev.forkline.api.observe.Metrics;
import dev.forkline.api.observe.Statistics;
import dev.forkline.api.workflows.BulkRoutes;
import dev.forkline.api.workflows.ListingRoutes;
import dev.forkline.api.workflows.LockRoutes;
import dev.forkline.api.workflows.SignalRoutes;
import dev.forkline.api.workflows.WorkflowEvents;
import dev.forkline.api.workflows.WorkflowRoutes;
import dev.forkline.coordinator.catalog.Level;
import dev.forkline.runbook.file.Document;
import java.util.List;
import java.util.stream.Stream;

/** Every route, with who may use it. They are tried in order, so the busiest come first. */
record Routes(
    WorkflowRoutes workflows,
    Webhook webhook,
    Statistics statistics,
    Metrics metrics,
    SignInRoutes signIn) {
  private static final String NAMESPACE = "/v1/namespaces/{namespace}";
  private static final String WORKFLOW = NAMESPACE + "/workflows/{id}";
  private static final String TOOL = NAMESPACE + "/tools/{name}";
  private static final String RUNBOOK = NAMESPACE + "/runbooks/{name}";
  private static final String POOL = NAMESPACE + "/pools/{name}";
  private static final String CLUSTER = "/v1/cluster";
  private static final String[] PAGE = {"limit", "cursor"};
  private static final String[] LISTING = {
    "status", "waiting_for", "runbook", "label", "since", "until", "limit", "cursor"
  };

  List<Route> all() {
    return Stream.of(
            ofWorkflows(),
            ofDefinitions(),
            Stream.of(Document.Kind.values()).flatMap(Routes::definitionsOf).toList(),
            controls(CLUSTER, Level.Kind.CLUSTER, CLUSTER_ADMIN),
            controls(NAMESPACE, Level.Kind.NAMESPACE, ADMIN),
            controls(RUNBOOK, Level.Kind.RUNBOOK, ADMIN),
            controls(TOOL, Level.Kind.TOOL, ADMIN),
            access("/v1", CLUSTER_ADMIN),
            access(NAMESPACE, ADMIN),
            ofSignIn(),
            ofCluster(),
            ofNode())
        .flatMap(List::stream)
        .toList();
  }

  private List<Route> ofWorkflows() {
    return List.of(
        Route.of(GET, WORKFLOW, READ, WorkflowRoutes::get)
            .withQuery("wait", "while", "after", "from", "digests"),
        Route.of(PUT, WORKFLOW, RUN, workflows::submit).withLargeBody().withQuery("digests"),
        Route.of(PUT, WORKFLOW + "/preparation", RUN, WorkflowRoutes::prepare).withLargeBody(),
        Route.of(GET, WORKFLOW + "/events", READ, WorkflowEvents::follow).withQuery("statuses"),
        Route.of(GET, WORKFLOW + "/timeline", READ, WorkflowRoutes::timeline).takingTurns(),
        Route.of(POST, WORKFLOW + "/cancel", RUN, WorkflowRoutes::cancel),
        Route.of(POST, WORKFLOW + "/resume", RUN, WorkflowRoutes::resume),
        Route.of(POST, WORKFLOW + "/resolve", APPROVE, WorkflowRoutes::resolve).withLargeBody(),
        Route.of(POST, WORKFLOW + "/signals/{step}", SIGNAL, SignalRoutes::post).withLargeBody(),
        Route.of(POST, WORKFLOW + "/approve", APPROVE, e -> WorkflowRoutes.decide(e, true)),
        Route.of(POST, WORKFLOW + "/refuse", APPROVE, e -> WorkflowRoutes.decide(e, false)),
        Route.of(POST, NAMESPACE + "/alertmanager", RUN, blocking(webhook::receive)).withUpload(),
        Route.of(GET, NAMESPACE + "/workflows", READ, blocking(ListingRoutes::list))
            .takingTurns()
            .withQuery(LISTING),
        Route.of(GET, NAMESPACE + "/locks", READ, LockRoutes::get).withQuery("key"),
        Route.of(POST, NAMESPACE + "/bulk/cancel", APPROVE, blocking(BulkRoutes::cancel)),
        Route.of(POST, NAMESPACE + "/bulk/resolve", APPROVE, blocking(BulkRoutes::resolve)),
        Route.of(GET, "/v1/workflows", CLUSTER_READ, blocking(ListingRoutes::list))
            .takingTurns()
            .withQuery(LISTING),
        Route.of(POST, "/v1/bulk/cancel", CLUSTER_APPROVE, blocking(BulkRoutes::cancel)),
        Route.of(POST, "/v1/bulk/resolve", CLUSTER_APPROVE, blocking(BulkRoutes::resolve)));
  }

  private List<Route> ofDefinitions() {
    return List.of(
        Route.of(GET, "/v1/namespaces", ANY, blocking(NamespaceRoutes::list))
            .takingTurns()
            .withQuery(PAGE),
        Route.of(GET, NAMESPACE, READ, blocking(NamespaceRoutes::get)),
        Route.of(PUT, NAMESPACE, CLUSTER_ADMIN, blocking(NamespaceRoutes::put)),
        Route.of(DELETE, NAMESPACE, CLUSTER_ADMIN, blocking(NamespaceRoutes::delete)),
        Route.of(GET, NAMESPACE + "/hosts", READ, blocking(AllowedHostRoutes::get)),
        Route.of(PUT, NAMESPACE + "/hosts", CLUSTER_ADMIN, blocking(AllowedHostRoutes::put)),
        Route.of(GET, NAMESPACE + "/quota", READ, blocking(QuotaRoutes::get)),
        Route.of(PUT, NAMESPACE + "/quota", CLUSTER_ADMIN, blocking(QuotaRoutes::put)),
        Route.of(DELETE, NAMESPACE + "/quota", CLUSTER_ADMIN, blocking(QuotaRoutes::delete)),
        Route.of(POST, NAMESPACE + "/apply", DEPLOY, blocking(Apply::post))
            .withPreviews()
            .takingTurns()
            .withLargeBody(),
        Route.of(GET, RUNBOOK + "/explanation", READ, blocking(statistics::explain)).takingTurns(),
        Route.of(GET, NAMESPACE + "/pools", READ, blocking(PoolRoutes::list))
            .takingTurns()
            .withQuery(PAGE),
        Route.of(GET, POOL, READ, blocking(PoolRoutes::get)),
        Route.of(PUT, POOL, ADMIN, blocking(PoolRoutes::put)),
        Route.of(DELETE, POOL, ADMIN, blocking(PoolRoutes::delete)),
        Route.of(GET, NAMESPACE + "/alert-routes", READ, blocking(AlertRoutes::get)).takingTurns(),
        Route.of(PUT, NAMESPACE + "/alert-routes", ADMIN, blocking(AlertRoutes::put)),
        Route.of(GET, NAMESPACE + "/controls", READ, blocking(ControlRoutes::list)).takingTurns(),
        Route.of(GET, NAMESPACE + "/statistics", READ, blocking(statistics::show)).takingTurns());
  }

  private static Stream<Route> definitionsOf(Document.Kind kind) {
    var definitions = new DefinitionRoutes(kind);
    String all = NAMESPACE + "/" + kind.plural();
    String one = all + "/{name}";
    Route get = Route.of(GET, one, READ, blocking(definitions::get));
    return Stream.of(
        Route.of(GET, all, READ, blocking(definitions::list)).takingTurns(),
        kind == Document.Kind.RUNBOOK ? get.withQuery("version", "text") : get,
        Route.of(PUT, one, DEPLOY, blocking(definitions::put)).takingTurns().withLargeBody(),
        Route.of(DELETE, one, DEPLOY, blocking(definitions::delete)));
  }

  private static List<Route> controls(String path, Level.Kind kind, RouteAccess access) {
    var controls = new ControlRoutes(kind);
    return List.of(
        Route.of(PUT, path + "/hold", access, blocking(controls::hold))
            .withQuery(ControlRoutes.IF_HELD_AT),
        Route.of(DELETE, path + "/hold", access, blocking(controls::release))
            .withQuery(ControlRoutes.IF_HELD_AT),
        Route.of(PUT, path + "/guessing", access, blocking(controls::setGuessing)),
        Route.of(DELETE, path + "/guessing", access, blocking(controls::resetGuessing)));
  }

  private static List<Route> access(String path, RouteAccess access) {
    return List.of(
        Route.of(GET, path + "/tokens", access, blocking(TokenRoutes::list))
            .takingTurns()
            .withQuery(PAGE),
        Route.of(POST, path + "/tokens", access, blocking(TokenRoutes::create)),
        Route.of(DELETE, path + "/tokens/{name}", access, blocking(TokenRoutes::revoke)),
        Route.of(GET, path + "/grants", access, blocking(GrantRoutes::list))
            .takingTurns()
            .withQuery(PAGE),
        Route.of(PUT, path + "/grants/{group}", access, blocking(GrantRoutes::put)),
        Route.of(DELETE, path + "/grants/{group}", access, blocking(GrantRoutes::delete)),
        Route.of(GET, path + "/audit", access, blocking(AuditRoutes::list))
            .takingTurns()
            .withQuery("since", "by", "limit", "cursor"));
  }

  private List<Route> ofSignIn() {
    return List.of(
        Route.of(GET, "/v1/sign-in", NONE, _ -> signIn.offer()),
        Route.of(POST, "/v1/sign-in", NONE, blocking(signIn::begin))
            .withBodyOf(SignInRoutes.MAX_BODY_BYTES),
        Route.of(POST, "/v1/sign-in/token", NONE, blocking(signIn::finish))
            .withBodyOf(SignInRoutes.MAX_BODY_BYTES));
  }

  private static List<Route> ofCluster() {
    return List.of(
        Route.of(GET, "/v1/whoami", ANY, blocking(WhoAmI::get)),
        Route.of(
            POST, "/v1/restored-tokens/keep", CLUSTER_ADMIN, blocking(TokenRoutes::keepRestored)),
        Route.of(
            POST, "/v1/restored-tokens/drop", CLUSTER_ADMIN, blocking(TokenRoutes::dropRestored)),
        Route.of(GET, CLUSTER, CLUSTER_READ, blocking(ClusterRoutes::status)).takingTurns(),
        Route.of(GET, CLUSTER + "/servers", CLUSTER_READ, blocking(ServerLimits::list))
            .takingTurns(),
        Route.of(PUT, CLUSTER + "/servers/{server}", CLUSTER_ADMIN, blocking(ServerLimits::put)),
        Route.of(
            DELETE, CLUSTER + "/servers/{server}", CLUSTER_ADMIN, blocking(ServerLimits::delete)),
        Route.of(GET, CLUSTER + "/controls", CLUSTER_READ, blocking(ControlRoutes::list))
            .takingTurns(),
        Route.of(
            DELETE,
            CLUSTER + "/coordinators/{node}",
            CLUSTER_ADMIN,
            blocking(ClusterRoutes::remove)),
        Route.of(
            PUT, CLUSTER + "/coordinators/{node}", CLUSTER_ADMIN, blocking(ClusterRoutes::readmit)),
        Route.of(GET, CLUSTER + "/placement", CLUSTER_READ, blocking(PlacementRoutes::get)),
        Route.of(PUT, CLUSTER + "/placement", CLUSTER_ADMIN, blocking(PlacementRoutes::put)),
        Route.of(PUT, CLUSTER + "/growth", CLUSTER_ADMIN, blocking(ClusterRoutes::grow)),
        Route.of(DELETE, CLUSTER + "/growth", CLUSTER_ADMIN, blocking(ClusterRoutes::cancelGrowth)),
        Route.of(GET, CLUSTER + "/backup", CLUSTER_ADMIN, blocking(ClusterRoutes::backUp)),
        Route.of(GET, CLUSTER + "/backups", CLUSTER_READ, blocking(BackupRoutes::get)),
        Route.of(PUT, CLUSTER + "/backups", CLUSTER_ADMIN, blocking(BackupRoutes::put)),
        Route.of(DELETE, CLUSTER + "/backups", CLUSTER_ADMIN, blocking(BackupRoutes::delete)),
        Route.of(POST, CLUSTER + "/init", CLUSTER_ADMIN, blocking(ClusterRoutes::init)),
        Route.of(POST, CLUSTER + "/go-on", CLUSTER_ADMIN, blocking(ClusterRoutes::goOn)));
  }

  private List<Route> ofNode() {
    return List.of(
        Route.of(GET, "/metrics", CLUSTER_READ, blocking(metrics::scrape))
            .takingTurns()
            .inAnOutage(metrics::scrapeNode),
        Route.of(GET, "/healthz", NONE, ClusterRoutes::health),
        Route.of(GET, "/readyz", NONE, blocking(ClusterRoutes::readiness)),
        Route.of(GET, "/openapi.yaml", NONE, _ -> Assets.serve("/", "openapi.yaml")),
        Route.of(GET, "/", NONE, _ -> Assets.serve("/console/", "index.html")),
        Route.of(GET, "/console/{file}", NONE, e -> Assets.serve("/console/", e.path("file"))));
  }
}
