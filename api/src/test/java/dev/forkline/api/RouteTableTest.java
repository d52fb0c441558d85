package dev.forkline.api;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.api.http.ApiJson;
import dev.forkline.api.http.Route;
import dev.forkline.api.http.RouteAccess;
import dev.forkline.coordinator.catalog.Role;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Walks the table of routes, so that a new route is checked without anyone remembering to. */
class RouteTableTest {
  private static final Rig RIG = Rig.shared();
  private static final String HOME = "/v1/namespaces/walked";

  /** Written out, so that a mistake in {@link Role#includes} cannot excuse itself. */
  private static final Map<Role, Set<Role>> INCLUDED =
      Map.of(
          Role.SIGNAL, Set.of(Role.SIGNAL),
          Role.READ, Set.of(Role.READ),
          Role.DEPLOY, Set.of(Role.READ, Role.DEPLOY),
          Role.RUN, Set.of(Role.READ, Role.SIGNAL, Role.RUN),
          Role.APPROVE, Set.of(Role.READ, Role.SIGNAL, Role.RUN, Role.APPROVE),
          Role.ADMIN, EnumSet.complementOf(EnumSet.of(Role.WORKER)));

  private static final Set<Role> ROLES = EnumSet.complementOf(EnumSet.of(Role.WORKER));

  @BeforeAll
  static void makeNamespaces() {
    RIG.root.put(HOME, "{}").expect(201);
    RIG.root.put("/v1/namespaces/elsewhere", "{}").expect(201);
  }

  @Test
  void theDescriptionHasExactlyTheRoutesAndRolesOfTheTable() {
    var described = new ArrayList<String>();
    OpenApi.DOCUMENT
        .get("paths")
        .forEachEntry(
            (path, item) ->
                item.forEachEntry(
                    (method, operation) -> {
                      if (!method.equals("parameters")) {
                        described.add(
                            method.toUpperCase(Locale.ROOT)
                                + " "
                                + path
                                + " "
                                + operation.get("x-role").asText());
                      }
                    }));

    assertThat(RIG.node.routes())
        .map(route -> route + " " + ApiJson.word(route.access()).replace('_', ' '))
        .containsExactlyInAnyOrderElementsOf(described);
  }

  @Test
  void onlyProbesShippedFilesAndSignInNeedNoToken() {
    assertThat(RIG.node.routes())
        .filteredOn(route -> route.access() == RouteAccess.NONE)
        .map(Route::path)
        .containsExactlyInAnyOrder(
            "/healthz",
            "/readyz",
            "/openapi.yaml",
            "/",
            "/console/{file}",
            "/v1/sign-in",
            "/v1/sign-in",
            "/v1/sign-in/token");
  }

  @Test
  void everyRouteRefusesAMissingWrongOrRevokedTokenAndAWorkers() {
    String worker = RIG.root.under("/v1").as("fleet", "worker").token();
    Client revoked = RIG.root.under("/v1").as("soon-revoked", "admin");
    revoked.get("/whoami").expect(200);
    RIG.root.delete("/v1/tokens/soon-revoked").expect(204);
    RIG.root.put("/v1/grants/forged", "{'role': 'admin'}").expect(201);
    RIG.person(RIG.root, "real@example.com", "forged").get("/v1/whoami").expect(200);
    String forged =
        FakeIssuer.sign(RIG.issuer.claims("real@example.com", "forged"), FakeIssuer.newKey());

    for (Route route : guarded()) {
      for (String token :
          Arrays.asList(null, "guess", "fl_" + "0".repeat(64), revoked.token(), worker, forged)) {
        Client.Response response = call(route, "walked", token);
        assertThat(response.status()).as("%s", route).isEqualTo(401);
        assertThat(response.headers().firstValue("www-authenticate")).contains("Bearer");
      }
    }
  }

  @Test
  void everyRouteTakesExactlyTheRolesFromItsOwnUpward() {
    for (Role role : ROLES) {
      String token = RIG.root.under("/v1").as("cluster-" + role, ApiJson.word(role)).token();
      for (Route route : guarded()) {
        expect(route, token, opens(role, route));
      }
    }
  }

  @Test
  void aNamespacesTokenOpensOnlyThatNamespace() {
    String stranger = RIG.root.under("/v1/namespaces/elsewhere").as("stranger", "admin").token();
    for (Route route : guarded()) {
      expect(route, stranger, route.access() == RouteAccess.ANY);
    }
    for (Role role : ROLES) {
      String token = RIG.root.under(HOME).as("local-" + role, ApiJson.word(role)).token();
      for (Route route : guarded()) {
        RouteAccess access = route.access();
        expect(
            route,
            token,
            (access == RouteAccess.ANY || access.isInNamespace()) && opens(role, route));
      }
    }
    assertThat(RIG.root.with(stranger).get("/v1/namespaces").expect(200).findValuesAsText("name"))
        .containsExactly("elsewhere");
  }

  @Test
  void everyRouteTakesAPersonAsItTakesATokenWithTheirGrant() {
    String nobody = RIG.person(RIG.root, "nobody@example.com", "no-grant").token();
    guarded().forEach(route -> expect(route, nobody, false));
    for (Role role : ROLES) {
      String home = "of-people-" + role; // A cluster's admin deletes it on the way.
      RIG.root.put("/v1/namespaces/" + home, "{}").expect(201);
      String atHome = granted("/v1/namespaces/" + home, role);
      String stranger = granted("/v1/namespaces/elsewhere", role);
      String ofCluster = granted("/v1", role);
      for (Route route : guarded()) {
        boolean any = route.access() == RouteAccess.ANY;
        expect(route, home, atHome, opens(role, route) && (any || route.access().isInNamespace()));
        expect(route, home, stranger, opens(role, route) && any);
      }
      guarded().forEach(route -> expect(route, home, ofCluster, opens(role, route)));
    }
  }

  private static @Nullable String granted(String where, Role role) {
    String group = where.replace("/", "-") + "-" + role;
    RIG.root
        .put(where + "/grants/" + group, "{'role': '%s'}".formatted(ApiJson.word(role)))
        .expect(201);
    return RIG.person(RIG.root, "walker@example.com", group).token();
  }

  @Test
  void aNamespacesAdminCannotMakeAWorkersToken() {
    Client admin = RIG.root.under("/v1/namespaces/default").as("would-be-fleet", "admin");

    admin.post("/tokens", "{\"name\": \"theirs\", \"role\": \"worker\"}").expect(400);
  }

  @Test
  void aRouteThatTakesANamespacesTokenHasTheNamespaceInItsPath() {
    assertThat(guarded())
        .filteredOn(route -> route.access().isInNamespace())
        .allMatch(route -> route.path().startsWith("/v1/namespaces/{namespace}"));
  }

  @Test
  void aNodeThatMayHaveMissedARevocationTrustsOnlyTheClusterToken() {
    Client admin = RIG.root.under("/v1").as("maybe-revoked", "admin");
    RIG.catalogIsBehind = true;
    try {
      assertThat(admin.get("/cluster").headers().firstValue("retry-after")).contains("1");
      admin.get("/cluster").expect(503);
      RIG.root.get("/v1/cluster").expect(200);
      RIG.root.get("/v1/namespaces/just-made/workflows/w").expect(503);
    } finally {
      RIG.catalogIsBehind = false;
    }
  }

  private static boolean opens(Role role, Route route) {
    return requireNonNull(INCLUDED.get(role)).contains(requireNonNull(route.access().role()));
  }

  private static List<Route> guarded() {
    return RIG.node.routes().stream().filter(route -> route.access() != RouteAccess.NONE).toList();
  }

  private static void expect(Route route, @Nullable String token, boolean admitted) {
    expect(route, "walked", token, admitted);
  }

  private static void expect(
      Route route, String namespace, @Nullable String token, boolean admitted) {
    int status = call(route, namespace, token).status();
    if (admitted) {
      assertThat(status).as("%s", route).isNotIn(401, 403, 500);
    } else {
      assertThat(status).as("%s", route).isEqualTo(403);
    }
  }

  /** The body is wrong for every route, so that an admitted call changes nothing. */
  private static Client.Response call(Route route, String namespace, @Nullable String token) {
    String path = route.path().replace("{namespace}", namespace).replaceAll("\\{\\w+}", "nothing");
    return RIG.root
        .with(token)
        .send(route.method().name(), path, route.method().name().matches("PUT|POST") ? "[]" : "");
  }
}
