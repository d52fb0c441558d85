package dev.forkline.bench.workload;

import static dev.forkline.bench.workload.Workload.require;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One small server behind some of a workload's tools, which all its namespaces share. The other
 * tools have the same address and no limit, as behind a gateway.
 *
 * @param load the share of the slots that serial runs keep busy, which sets the arrival rate
 * @param ownPaths whether each namespace calls the tools at URLs of its own
 * @param declared whether each of the tools declares the slots as its {@code max_concurrency}
 */
public record ServerSpec(
    List<String> tools,
    int slots,
    Full full,
    double load,
    int namespaces,
    boolean ownPaths,
    boolean declared,
    @Nullable Shrinks shrinks) {

  public ServerSpec {
    require(tools != null && !tools.isEmpty() && full != null, "a server needs tools and full");
    require(slots > 0 && load > 0 && namespaces > 0, "slots, load and namespaces must be above 0");
  }

  /** What a server does with a call that finds every slot taken. */
  public enum Full {
    /** Makes it wait, first come, first served. */
    @JsonProperty("queues")
    QUEUES,
    /** Starts it, and all its calls slow down alike. */
    @JsonProperty("shares")
    SHARES,
    /** Answers 429. */
    @JsonProperty("throttles")
    THROTTLES,
    /** Answers 503. */
    @JsonProperty("fails")
    FAILS,
    /** Never answers. */
    @JsonProperty("drops")
    DROPS
  }

  /** The server has only {@code to} slots from {@code at} seconds after its first call. */
  public record Shrinks(double at, int to) {
    public Shrinks {
      require(at >= 0 && to > 0, "shrinks needs at and to");
    }
  }
}
