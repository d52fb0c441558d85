package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class GrantsTest {
  private static final Rig RIG = Rig.shared();
  private static final String ASKS = "steps: [{id: ok, approval: {message: go}}]";

  @Test
  void aPersonHasEachRoleOnlyWhereItWasGranted() {
    Client shop = RIG.namespace();
    Client bank = RIG.namespace();
    Client ana = RIG.person(RIG.root, "ana@example.com", "/ops/on call", "g-deployers", "g-none");
    ana.get("/v1/whoami").expect(403);
    shop.put("/grants/%2Fops%2Fon%20call", "{'role': 'approve'}").expect(201);
    shop.put("/grants/g-deployers", "{'role': 'deploy'}").expect(201);
    bank.put("/grants/g-deployers", "{'role': 'read'}").expect(201);

    Client inShop = shop.with(ana.token());
    inShop.put("/runbooks/asks", ASKS).expect(201);
    assertThat(inShop.run("w", "asks").get("started_by").asText()).isEqualTo("ana@example.com");
    inShop.post("/workflows/w/approve", "{'step': 'ok'}").expect(200);
    inShop.get("/tokens").expect(403);
    bank.with(ana.token()).get("/runbooks").expect(200);
    bank.with(ana.token()).put("/runbooks/asks", ASKS).expect(403);
    ana.get("/v1/cluster").expect(403);
    assertThat(ana.get("/v1/namespaces").expect(200).get("namespaces")).hasSize(2);
    assertThat(ana.get("/v1/whoami").expect(200).findValuesAsText("group"))
        .containsExactlyInAnyOrder("/ops/on call", "g-deployers", "g-deployers");

    shop.put("/grants/g-deployers", "{'role': 'read'}").expect(200);
    inShop.delete("/runbooks/asks").expect(403);
    shop.delete("/grants/%2Fops%2Fon%20call").expect(204);
    inShop.put("/workflows/w2", "{'runbook': 'asks'}").expect(403);
    shop.delete("/grants/%2Fops%2Fon%20call").expect(404);
  }

  @Test
  void aHoldBindsAPersonAsItWouldATokenLikeTheirStrongestGrant() {
    Client in = RIG.namespace();
    in.put("/grants/h-owners", "{'role': 'admin'}").expect(201);
    RIG.root.put("/v1/grants/h-readers", "{'role': 'read'}").expect(201);
    RIG.root.put("/v1/grants/h-platform", "{'role': 'admin'}").expect(201);
    Client owner = RIG.person(in, "bo@example.com", "h-owners", "h-readers");
    Client platform = RIG.person(in, "cy@example.com", "h-owners", "h-platform");

    assertThat(platform.put("/hold", "{}").expect(200).at("/holds/0/by_cluster").asBoolean())
        .isTrue();
    assertThat(owner.delete("/hold").detail(403)).contains("cy@example.com");
    platform.delete("/hold").expect(200);
    owner.put("/hold", "{}").expect(200);
    owner.delete("/hold").expect(200);

    platform.delete("").expect(204);
    assertThat(RIG.root.get("/v1/grants").expect(200).findValuesAsText("group"))
        .contains("h-platform")
        .doesNotContain("h-owners");
  }

  @Test
  void grantsAreListedInPagesAndAreNoTokens() {
    Client in = RIG.namespace();
    for (String group : new String[] {"a", "b", "%C3%A9".repeat(256)}) {
      in.put("/grants/" + group, "{'role': 'run'}").expect(201);
    }
    var groups = new ArrayList<String>();
    for (String page = "/grants?limit=1"; page != null; ) {
      JsonNode answer = in.get(page).expect(200);
      groups.addAll(answer.findValuesAsText("group"));
      page = answer.has("next") ? "/grants?limit=1&cursor=" + answer.get("next").asText() : null;
    }

    assertThat(groups).containsExactlyInAnyOrder("a", "b", "é".repeat(256));
    assertThat(in.get("/tokens").expect(200).get("tokens")).isEmpty();
    in.put("/grants/a", "{'role': 'worker'}").expect(400);
    in.put("/grants/" + "a".repeat(257), "{'role': 'run'}").expect(400);
    in.put("/grants/a%0Ab", "{'role': 'run'}").expect(400);
  }
}
