package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Ways of getting past somebody else's hold. */
class HoldsTest {
  private static final Rig RIG = Rig.shared();
  private static final String AS_A_READ = "effect: read\nurl: " + RIG.tools.url("/page");

  private final Client team = RIG.namespace();
  private final Client tenant = team.as(team.base().replaceAll(".*/", "") + "-tenant", "admin");

  @Test
  void aChangeThatWasMeantForAnotherHoldIsRefused() {
    String seen = team.put("/hold?if_held_at=none", "{}").expect(200).at("/holds/0/at").asText();
    team.delete("/hold").expect(200);
    String other = team.put("/hold", "{'reason': 'other'}").expect(200).at("/holds/0/at").asText();

    team.delete("/hold?if_held_at=" + seen).expect(409);
    team.put("/hold?if_held_at=none", "{}").expect(409);

    assertThat(team.get("/controls").expect(200).at("/holds/0/reason").asText()).isEqualTo("other");
    assertThat(team.delete("/hold?if_held_at=" + other).expect(200).get("holds")).isEmpty();
  }

  @Test
  void aTenantCannotMakeAHeldRunbooksWriteARead() {
    team.put("/runbooks/wake", "steps: [{id: wake, tool: page}]").expect(201);
    team.put("/runbooks/wake/hold", "{}").expect(200);

    tenant.put("/tools/page", AS_A_READ).expect(403);
    tenant.put("/tools/alias", AS_A_READ).expect(201);
    tenant.put("/runbooks/wake", "steps: [{id: wake, tool: alias}]").expect(403);
    tenant.put("/runbooks/wake", "steps: [{id: mended, tool: page}]").expect(200);
  }

  @Test
  void inAHeldNamespaceATenantDefinesNoRead() {
    team.put("/hold", "{}").expect(200);
    tenant.delete("/tools/page").expect(204);

    tenant.put("/tools/page", AS_A_READ).expect(403);
    tenant.put("/tools/echo", AS_A_READ).expect(403);
    tenant.put("/tools/echo", "effect: read\nurl: " + RIG.tools.url("/echo")).expect(200);
    team.put("/tools/page", AS_A_READ).expect(201);
  }
}
