package dev.forkline.faults.workload;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.faults.record.Json;
import java.time.Duration;

/** A step of a fault run's runbook. */
public sealed interface Step permits ToolStep, Step.Wait, Step.Approval {
  String id();

  ObjectNode document();

  record Wait(String id, Duration duration) implements Step {
    @Override
    public ObjectNode document() {
      return Json.object().put("id", id).put("wait", duration.toMillis() + "ms");
    }
  }

  /** Its time-out is zero if it has none. */
  record Approval(String id, Duration timeout) implements Step {
    @Override
    public ObjectNode document() {
      var document = Json.object().put("id", id);
      var approval = document.putObject("approval").put("message", "Go on?");
      if (!timeout.isZero()) {
        approval.put("timeout", timeout.toMillis() + "ms");
      }
      return document;
    }
  }
}
