package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A tool and its callers change one at a time, in either order. */
class UnusedArgumentTest {
  @Test
  void aRunbookMayPassOneAheadOfItsToolOnlyIfThatIsAsked() {
    Client in = Rig.shared().namespace();
    in.put("/tools/evict", "{effect: write, method: DELETE, url: 'http://127.0.0.1:1/pods'}")
        .expect(201);
    String runbook = "steps: [{id: evict, tool: evict, args: {selector: canary}}]";

    assertThat(in.put("/runbooks/canary", runbook).detail(400)).contains("never uses");
    in.put("/runbooks/canary?allow_unused_args=true", runbook).expect(201);
  }
}
