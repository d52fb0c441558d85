package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DeployRoleTest {
  private static final Rig RIG = Rig.shared();

  @Test
  void evenATenantsHoldBindsADeployerOfTheWholeCluster() {
    Client in = RIG.namespace();
    Client tenant = in.as("holding-tenant", "admin");
    Client pipeline = in.with(RIG.root.under("/v1").as("held-pipeline", "deploy").token());
    String asARead = "effect: read\nurl: " + RIG.tools.url("/page");
    tenant.put("/tools/page/hold", "{}").expect(200);

    assertThat(pipeline.put("/tools/page", asARead).detail(403)).contains("holding-tenant");
    pipeline.delete("/tools/page").expect(403);
    pipeline.put("/tools/other", asARead).expect(201);

    tenant.delete("/tools/page/hold").expect(200);
    pipeline.put("/tools/page", asARead).expect(200);
    pipeline.delete("/tools/page").expect(204);
  }
}
