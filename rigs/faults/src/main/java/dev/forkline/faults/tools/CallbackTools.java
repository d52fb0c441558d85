package dev.forkline.faults.tools;

import com.fasterxml.jackson.databind.node.BooleanNode;
import dev.forkline.faults.record.Json;
import dev.forkline.faults.workload.Callback;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** The tools of {@link Callback}. Every order takes effect, and half of them lose their reply. */
public final class CallbackTools {
  private final Map<String, List<String>> orders = new ConcurrentHashMap<>();
  private final Map<String, List<String>> ends = new ConcurrentHashMap<>();

  Reply to(String tool, String workflow, String key, String body) {
    if (tool.equals(Callback.FIND)) {
      return new Reply(200, Json.parse(ordersOf(workflow).toString()), 0, false);
    }
    boolean isOrder = tool.equals(Callback.ORDER);
    (isOrder ? orders : ends)
        .computeIfAbsent(workflow, _ -> new CopyOnWriteArrayList<>())
        .add(isOrder ? key : key + " " + body);
    return new Reply(
        (isOrder && workflow.hashCode() % 2 == 0) ? 0 : 200, BooleanNode.TRUE, 0, true);
  }

  /** The key of each, in its quotes. */
  public List<String> ordersOf(String workflow) {
    return List.copyOf(orders.getOrDefault(workflow, List.of()));
  }

  /** The key and the body of each, without resends. */
  public List<String> endsOf(String workflow) {
    return ends.getOrDefault(workflow, List.of()).stream().distinct().toList();
  }
}
