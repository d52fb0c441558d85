package dev.forkline.bench.neighbour;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.forkline.bench.workload.Documents;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A workflow's state, with its outputs as fingerprints: as answered, or as the serial run ends. */
@JsonIgnoreProperties(ignoreUnknown = true)
record Ending(String status, List<Step> steps, @Nullable Fingerprint output) {
  @JsonIgnoreProperties(ignoreUnknown = true)
  record Step(String status, @Nullable Fingerprint output) {
    static Step completed(@Nullable Fingerprint output) {
      return new Step("completed", output);
    }
  }

  static Ending read(byte[] state) {
    return Documents.read(state, Ending.class);
  }

  static Ending completed(List<Step> steps) {
    return new Ending("completed", steps, null);
  }

  boolean isOver() {
    return List.of("completed", "failed", "cancelled").contains(status);
  }

  /** An output that the serial run leaves open, such as an approval's, may be anything. */
  boolean matches(Ending serial) {
    boolean same =
        status.equals(serial.status)
            && steps.size() == serial.steps.size()
            && allows(serial.output, output);
    for (int i = 0; same && i < steps.size(); i++) {
      Step wanted = serial.steps.get(i);
      same =
          steps.get(i).status.equals(wanted.status) && allows(wanted.output, steps.get(i).output);
    }
    return same;
  }

  private static boolean allows(@Nullable Fingerprint wanted, @Nullable Fingerprint seen) {
    return wanted == null || wanted.equals(seen);
  }
}
