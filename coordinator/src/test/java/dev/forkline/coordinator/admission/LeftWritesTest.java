package dev.forkline.coordinator.admission;

import static dev.forkline.core.state.Priority.HIGH;
import static dev.forkline.core.state.Priority.LOW;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LeftWritesTest {
  @Test
  void onlyTheNamespaceThatHasFilledTheRoomIsRefusedAndOnlyUntilItEmptiesIt() {
    AdmissionController admission = new ModelNode().admission;
    long much = Runtime.getRuntime().maxMemory() / 2;
    admission.leftWrites.add("calm", 100_000);
    admission.leftWrites.add("careless", much);

    assertThat(admission.refusal("careless", HIGH)).contains("in doubt");
    assertThat(admission.refusal("calm", LOW)).isNull();

    admission.leftWrites.add("careless", -much);
    assertThat(admission.refusal("careless", LOW)).isNull();
  }
}
