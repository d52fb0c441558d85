package dev.forkline.bench.tools;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** The writes that have taken effect, as a check finds them, until their workflows are audited. */
final class AppliedWrites {
  private final Map<String, Map<String, Supplier<byte[]>>> byWorkflow = new ConcurrentHashMap<>();

  void add(String workflow, String idempotencyKey, Supplier<byte[]> reply) {
    byWorkflow.computeIfAbsent(workflow, _ -> new ConcurrentHashMap<>()).put(idempotencyKey, reply);
  }

  /** A JSON list, with that write's reply or empty. */
  byte[] find(String workflow, String idempotencyKey) {
    var reply = byWorkflow.getOrDefault(workflow, Map.of()).get(idempotencyKey);
    return ("[" + (reply == null ? "" : new String(reply.get(), UTF_8)) + "]").getBytes(UTF_8);
  }

  void forget(String workflow) {
    byWorkflow.remove(workflow);
  }
}
