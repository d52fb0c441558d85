package dev.forkline.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.state.Priority;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class HeapTrendTest {
  private final HeapTrend trend = new HeapTrend(0);
  private final AdmissionController admission =
      new AdmissionController(
          () -> 0, new QuotaKeeper(_ -> {}, _ -> {}, () -> 1, () -> 0, _ -> null));

  private @Nullable String quietNamespacesRefusal(double used, double collected, long now) {
    admission.read(
        new Load(trend.share(used, collected, now), Long.MAX_VALUE, 0, 0, 0, 0, 200, 1), false);
    return admission.refusal("quiet", Priority.NORMAL);
  }

  @Test
  void garbageRefusesNobody() {
    assertThat(quietNamespacesRefusal(0.99, 0.5, 10_000)).isNull();
  }

  @Test
  void aQuietNamespaceIsRefusedOnlyOnceTheHeapStaysFull() {
    assertThat(quietNamespacesRefusal(0.9, 0.9, 1_000)).isNull();
    assertThat(quietNamespacesRefusal(0.9, 0.9, 3_000)).contains("memory is nearly full");
  }

  @Test
  void orAtOnceIfItIsAllButExhausted() {
    assertThat(quietNamespacesRefusal(0.97, 0.97, 200)).contains("memory is nearly full");
  }
}
