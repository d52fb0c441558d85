package dev.forkline.coordinator.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.forkline.replication.Log;
import dev.forkline.replication.Machine;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicReference;

/** A log that commits each entry at once. */
public final class LoneLog {
  private LoneLog() {}

  public static void lead(MetadataReplica group) {
    var machine = new AtomicReference<Machine>();
    Object log =
        Proxy.newProxyInstance(
            Log.class.getClassLoader(),
            new Class<?>[] {Log.class},
            (_, method, append) -> {
              if (method.getName().equals("confirmLead")) {
                return completedFuture(null);
              }
              machine.get().apply(0, ByteBuffer.wrap((byte[]) append[1]));
              return completedFuture(0L);
            });
    machine.set(group.machine((Log) log));
    machine.get().leading(1);
  }
}
