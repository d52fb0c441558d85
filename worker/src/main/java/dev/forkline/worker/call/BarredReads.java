package dev.forkline.worker.call;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.Uplink;
import dev.forkline.runbook.Json;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/**
 * The reads that go on making requests: jobs and pages. A coordinator looks at a namespace's limit
 * on hosts only as an order leaves, so the worker asks about these while they last. Thread-safe.
 */
public final class BarredReads {
  /** Shared by the open reads of one namespace at one tool. */
  static final class Pass {
    static final Pass UNCHECKED = new Pass();

    private volatile @Nullable String whyBarred;
    private int holders;

    @Nullable String whyBarred() {
      return whyBarred;
    }
  }

  private final Map<Uplink.Calling, Pass> passes = new HashMap<>();

  /** It is held until the read is {@code over}, and can make no more requests. */
  synchronized Pass take(ToolCall call, CompletionStage<?> over) {
    // Only these name hosts, and the rest may be large.
    var hosts = ((ObjectNode) call.tool().tree()).retain("kind", "name", "effect", "url", "oauth");
    var calling = new Uplink.Calling(call.workflow().namespace(), Json.of(hosts));
    Pass pass = passes.computeIfAbsent(calling, _ -> new Pass());
    pass.holders++;
    var _ = over.thenRun(() -> giveBack(calling, pass));
    return pass;
  }

  private synchronized void giveBack(Uplink.Calling calling, Pass pass) {
    if (--pass.holders == 0) {
      passes.remove(calling, pass);
    }
  }

  public synchronized List<Uplink.Calling> questions() {
    return List.copyOf(passes.keySet());
  }

  /** A later read gets a new pass, since its coordinator has let it leave. */
  public synchronized void bar(Downlink.Barred barred) {
    Pass pass = passes.remove(new Uplink.Calling(barred.namespace(), barred.tool()));
    if (pass != null) {
      pass.whyBarred = barred.why();
    }
  }
}
