package dev.forkline.coordinator.pools;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.room.MemoryShare;
import dev.forkline.core.state.PoolId;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** Shares out the links that one gateway can afford, from the request for each until it closes. */
final class GatewaySeats {
  /** An idle link takes a tenth of this, and one with an unfinished frame all of it. */
  private static final long LINK_BYTES = 160 << 10;

  private final MemoryShare memory;
  private final LongSupplier clock;
  private final Map<PoolId, PoolAccount> accounts = new HashMap<>();
  private final Map<String, Integer> byNamespace = new HashMap<>();

  GatewaySeats(MemoryShare memory, LongSupplier clock) {
    this.memory = memory;
    this.clock = clock;
  }

  /** No namespace gets more than four times what is left, so a newcomer finds room. */
  synchronized boolean take(PoolId pool) {
    if (byNamespace.getOrDefault(pool.namespace(), 0) >= 4 * (memory.freeBytes() / LINK_BYTES)
        || !accounts.computeIfAbsent(pool, _ -> new PoolAccount(clock)).open()) {
      return false;
    }
    memory.add(LINK_BYTES);
    byNamespace.merge(pool.namespace(), 1, Integer::sum);
    return true;
  }

  synchronized void leave(PoolId pool) {
    memory.add(-LINK_BYTES);
    byNamespace.computeIfPresent(pool.namespace(), (_, links) -> links > 1 ? links - 1 : null);
    accountOf(pool).close();
  }

  /** Of a pool that has a seat. */
  synchronized PoolAccount accountOf(PoolId pool) {
    return requireNonNull(accounts.get(pool));
  }

  synchronized void sweep() {
    accounts.values().removeIf(PoolAccount::isUnused);
  }
}
