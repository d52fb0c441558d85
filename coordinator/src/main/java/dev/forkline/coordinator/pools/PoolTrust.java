package dev.forkline.coordinator.pools;

import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.catalog.Hold;
import dev.forkline.coordinator.catalog.Level;
import dev.forkline.coordinator.catalog.LocalCatalog;
import dev.forkline.coordinator.catalog.Token;
import dev.forkline.coordinator.catalog.TokenTable;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.WorkerId;

/**
 * Judges pools' workers by this node's catalog. A deletion is answered once every copy has it or
 * knows that it is not current, so such a copy believes nobody.
 */
record PoolTrust(LocalCatalog catalog) {
  boolean isCurrent() {
    return catalog.isCurrent();
  }

  TokenTable tokens() {
    return catalog.state().tokenTable();
  }

  boolean believes(WorkerId worker) {
    return isCurrent() && tokens().admits(worker);
  }

  /** Whether a restore is under way, and the pool has none of the backup's tokens. */
  boolean isRestoredWithout(PoolId pool) {
    CatalogState state = catalog.state();
    Token token = state.tokenTable().named(pool.tokenName());
    return state.restore() != null
        && state.holds().stream()
            .filter(hold -> hold.level().equals(Level.CLUSTER) && hold.by().equals(Hold.BY_RESTORE))
            .anyMatch(hold -> token == null || token.at() > hold.at());
  }

  /** Differs between two copies if one has a hold that the other lacks. */
  long holdsMark() {
    return catalog.state().holds().stream().mapToLong(Hold::at).sum();
  }
}
