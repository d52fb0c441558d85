package dev.forkline.bench.workload;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A workload file, as rigs/bench/README.md describes it. Times are seconds of workload time, which
 * a quick run shrinks.
 *
 * @param share the arrival rate as a share of peak, used when {@code rate} is 0
 * @param latency the least and the most that a call takes
 * @param drift how long a drifting field keeps its usual answer; 0 for ever
 * @param changes if not 0, a read's answer is the same for all who ask, and lasts this long
 * @param shareFor the {@code share_for} of the read tools
 * @param shareFresh whether the read tools have {@code share_for: fresh} instead
 * @param secured whether tools are called over TLS, with a secret
 * @param high the share of submissions whose priority is high
 * @param topOdds if not 0, replaces the odds of every field's usual answer
 * @param deadline the seconds that a workflow may take; 0 for no limit
 * @param answers the fields of a reply, by the call's {@code query} argument, tool, or "default"
 */
public record Workload(
    String name,
    double warmup,
    double measure,
    double share,
    double rate,
    List<String> modes,
    int services,
    List<Double> latency,
    List<Integer> textBytes,
    double drift,
    double changes,
    @Nullable Double shareFor,
    boolean shareFresh,
    boolean secured,
    double high,
    double topOdds,
    int deadline,
    Map<String, ToolSpec> tools,
    Map<String, Map<String, Field>> answers,
    List<RunbookSpec> runbooks,
    Pace pace,
    @Nullable ServerSpec server,
    @Nullable Incidents incidents,
    @Nullable Capacity capacity,
    @Nullable Outage outage,
    @Nullable Bursts bursts,
    @Nullable Prepares prepares,
    @Nullable Learning learning,
    @Nullable Probes probes) {

  /** Figures are also given for each such span of arrivals. */
  public static final int WINDOW_SECONDS = 30;

  public Workload {
    shareFor = shareFresh ? Double.valueOf(0) : shareFor;
    pace = pace == null ? new Pace(false, 0, 0) : pace;
    require(runbooks != null && !runbooks.isEmpty(), "it has no runbooks");
    require(tools != null && answers != null && modes != null, "it needs tools, answers and modes");
    require(latency != null && latency.size() == 2, "latency must be [least, most]");
    require(textBytes != null && textBytes.size() == 2, "text_bytes must be [least, most]");
    require(
        textBytes.getFirst() > 0 && textBytes.getLast() <= LogText.MAX_BYTES,
        "text_bytes must be from 1 to " + LogText.MAX_BYTES);
    require(warmup >= 0 && measure > 0, "warmup must be 0 or more, and measure more than 0");
    require(
        rate > 0 || (rate == 0 && (share > 0 || server != null)),
        "share or rate must be more than 0");
    require(
        server == null || tools.keySet().containsAll(server.tools()),
        "server.tools names an unknown tool");
    require(!pace.even() || bursts == null, "an even pace has no bursts");
    require(
        pace.ramp() == 0 || (!pace.even() && incidents == null && learning == null),
        "only random arrivals can have a ramp");
    require(changes >= 0, "changes must be 0 or more");
    require(changes == 0 || outage == null, "an outage goes by the workflow, so it has no changes");
    require(
        shareFor == null || (shareFor >= 0 && changes > 0),
        "share_for must be 0 or more, and needs a workload with changes, such as incident-moment");
    require(
        incidents == null || (changes == 0 && bursts == null && outage == null && learning == null),
        "incidents go with none of changes, bursts, outage and learning");
    require(
        outage == null || outage.loses().isEmpty() || capacity != null,
        "outage.loses needs a capacity");
    require(high >= 0 && high <= 1, "high must be from 0 to 1");
    require(services > 0, "services must be 1 or more");
    require(topOdds >= 0 && topOdds <= 1, "top_odds must be from 0 to 1");
    require(
        List.of("serial", "parallel", "speculative").containsAll(modes)
            && !modes.isEmpty()
            && modes.stream().distinct().count() == modes.size(),
        "modes must be some of serial, parallel and speculative, each once");
    for (var runbook : runbooks) {
      for (var step : runbook.entries()) {
        require(
            Stream.of(step.tool(), step.hint())
                .filter(Objects::nonNull)
                .allMatch(tools::containsKey),
            "step %s of %s calls an unknown tool".formatted(step.id(), runbook.name()));
      }
    }
  }

  /**
   * How workflows arrive.
   *
   * @param even at equal intervals, and not at random
   * @param rush how many more arrive at once, after all the others
   * @param ramp the seconds over which the rate rises from 0
   */
  public record Pace(boolean even, int rush, double ramp) {}

  /**
   * Arrivals are the alerts of incidents, and answers follow those.
   *
   * @param lone the share of incidents that fire one alert; the others fire two to seven
   * @param newServices whether each is about services that nobody has seen before
   */
  public record Incidents(double lone, boolean newServices) {
    public Incidents {
      require(lone >= 0 && lone <= 1, "incidents.lone must be from 0 to 1");
    }
  }

  /** Each tool has {@code factor} times the slots that the serial run keeps busy on average. */
  public record Capacity(double factor, boolean declared) {
    public Capacity {
      require(factor > 0, "capacity.factor must be more than 0");
    }
  }

  /**
   * Other odds and slower tools for the arrivals from {@code at}, counted from the warm-up's end.
   *
   * @param loses by tool, the share of its slots that it lacks meanwhile, whatever it declares
   */
  public record Outage(
      double at, double lasts, List<Double> odds, double slowdown, Map<String, Double> loses) {
    public Outage {
      loses = loses == null ? Map.of() : loses;
      require(
          loses.values().stream().allMatch(it -> it >= 0 && it < 1),
          "a tool loses 0 or more of its slots, and less than 1");
    }
  }

  /**
   * Spells of {@code factor} times the rate, one of them {@code at} after the warm-up's end.
   *
   * @param services how many new services a burst is about; with 0, it is about the usual ones
   * @param repeats the share of a burst's submissions that are sent twice
   * @param shared the write tool whose steps take a key from the alert's group
   */
  public record Bursts(
      double at,
      double every,
      double lasts,
      double factor,
      int services,
      double repeats,
      @Nullable String shared) {
    public Bursts {
      require(every > 0 && factor >= 1 && services >= 0, "bursts need every and factor");
    }
  }

  /**
   * Alerts are prepared {@code ahead} of their time, and the share {@code fire} of those arrives.
   *
   * @param share the share of arrivals that were prepared
   * @param all whether the runbooks have {@code prepare: all}
   */
  public record Prepares(double ahead, double fire, Double share, boolean all) {
    public Prepares {
      share = share == null ? 1 : share;
      require(share > 0 && share <= 1, "prepares.share must be more than 0, and up to 1");
      require(ahead > 0 && fire > 0 && fire <= 1, "prepares needs ahead, and fire up to 1");
    }
  }

  /** Replaces Poisson arrivals: each trial runs one runbook for one service at a steady pace. */
  public record Learning(int trials, int runs, double every) {
    public Learning {
      require(trials > 0 && runs > 0 && every > 0, "learning needs trials, runs and every");
    }
  }

  /** How many workflows run one by one on instant tools, and how many are held inside a call. */
  public record Probes(int idle, int held) {}

  public ToolSpec tool(String name) {
    return requireNonNull(tools.get(name), name);
  }

  /** The {@code max_concurrency} of a tool that has {@code ownSlots}, or 0 if it declares none. */
  private int declaredLimit(String tool, int ownSlots) {
    if (server != null && server.tools().contains(tool)) {
      return server.declared() ? server.slots() : 0;
    }
    return capacity != null && capacity.declared() ? ownSlots : 0;
  }

  /** The {@code share_for} of this tool, if it has one. */
  public @Nullable Double shareFor(String tool) {
    return tool(tool).writes() || DecidingReads.usesOwnTool(tool) ? null : shareFor;
  }

  /** All that Forkline is told about a tool that has {@code ownSlots}. */
  public Map<String, Object> toolDocument(String tool, String url, int ownSlots, double timeScale) {
    var document = tool(tool).document(tool, url, declaredLimit(tool, ownSlots));
    var seconds = shareFor(tool);
    if (seconds != null) {
      document.put("share_for", shareFresh ? "fresh" : Documents.duration(seconds * timeScale));
    }
    return document;
  }

  /** Whether a burst falls in the half minute of arrivals that this time belongs to. */
  public boolean nearBurst(double seconds) {
    if (bursts == null) {
      return false;
    }
    double end = (Math.floor((seconds - warmup) / WINDOW_SECONDS) + 1) * WINDOW_SECONDS;
    double last =
        bursts.at() + (Math.ceil((end - bursts.at()) / bursts.every()) - 1) * bursts.every();
    return last + bursts.lasts() > end - WINDOW_SECONDS;
  }

  /** What a namespace adds to the URL of each tool. */
  public String pathOf(String namespace) {
    return server != null && server.ownPaths() ? "/" + namespace : "";
  }

  /** When the last workflow has arrived. */
  public double end() {
    return learning == null ? warmup + measure : learning.runs() * learning.every();
  }

  static void require(boolean condition, String problem) {
    if (!condition) {
      throw new IllegalArgumentException(problem);
    }
  }
}
