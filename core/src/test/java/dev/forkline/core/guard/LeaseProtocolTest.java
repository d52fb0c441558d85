package dev.forkline.core.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LeaseProtocolTest implements LeaseProtocol.Cluster {
  private final Guard guard = new Guard(new Site(1, "'max_concurrency':5", 1), 1, () -> {});
  private final LeaseProtocol leaseProtocol = new LeaseProtocol(guard, this);

  /** The exchange asks how many shards there are for each tool that it looks at. */
  private int looks;

  @Test
  void oneBusyToolAmongThousandsCostsNoLookAtTheOthers() {
    var quota = new Quota(5, 0, 0, 30_000);
    for (int i = 0; i < 5_000; i++) {
      guard.gate(new ToolId("default", "tool" + i), quota).expectCall(10_000);
    }
    assertThat(reportsAt(10_000)).hasSize(5_000);

    looks = 0;
    var busy = new ToolId("default", "tool7");
    guard.gate(busy, quota).adopted(null, 10_050);
    assertThat(reportsAt(10_050)).containsExactly(busy);
    assertThat(looks).isLessThan(5);

    assertThat(reportsAt(10_000 + Pacing.IDLE_MILLIS)).hasSize(5_000);
  }

  private List<ToolId> reportsAt(long now) {
    return leaseProtocol.send(now).values().stream()
        .flatMap(mail -> mail.reports().stream())
        .map(Mail.Report::tool)
        .toList();
  }

  @Override
  public int shards() {
    looks++;
    return 1;
  }

  @Override
  public List<String> live() {
    return List.of("keeper");
  }

  @Override
  public String leader(int shard) {
    return "keeper";
  }
}
