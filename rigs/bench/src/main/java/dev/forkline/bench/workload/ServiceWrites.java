package dev.forkline.bench.workload;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Counts the writes that each service has had. Safe for any number of threads. */
public final class ServiceWrites {
  private final Workload workload;
  private final Map<Object, Long> writes = new ConcurrentHashMap<>();

  public ServiceWrites(Workload workload) {
    this.workload = workload;
  }

  /** A write has taken effect. */
  public void wrote(Call call) {
    if (!List.of().equals(workload.tool(call.tool()).affects())) {
      writes.merge(service(call), 1L, Long::sum);
    }
  }

  /** What a call sees that arrives now, which is {@code millis} into the workload. */
  public ReadMoment moment(Call call, long millis) {
    return new ReadMoment(millis, writes.getOrDefault(service(call), 0L));
  }

  private static Object service(Call call) {
    return call.args().getOrDefault("service", "");
  }
}
