package dev.forkline.bench.workload;

import static dev.forkline.bench.workload.Estate.stem;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** One call about the {@link Estate}. Its odds are assumed, and were fixed before any tuning. */
final class EstateQuery {
  private static final List<String> ERRORS =
      List.of(
          "upstream-timeout",
          "connection-refused",
          "null-reference",
          "pool-exhausted",
          "bad-gateway",
          "quota-exceeded",
          "oom-killed",
          "tls-handshake");
  private static final List<String> FOLDERS = List.of("/data/wal", "/data/base", "/data/tmp");

  /** How often a query for the worst of something names the runner-up. */
  private static final double FLICKER = 0.1;

  private static final double MODELS_USUAL_CHOICE = 0.55;
  private static final int SHIFT_SECONDS = 7_200;

  private final Estate estate;
  private final Draw seed;
  private final Call call;
  private final OwnWrites made;
  private final String incident;

  /** These follow the arguments and, in turn: nothing else, the incident, the workflow. */
  private final Draw fixed;

  private final Draw common;
  private final Draw own;

  EstateQuery(Estate estate, Draw seed, Call call, OwnWrites made) {
    this.estate = estate;
    this.seed = seed;
    this.call = call;
    this.made = made;
    incident = Alerts.incidentOf(call.workflow());
    fixed = seed.and(gist(call.args()));
    common = fixed.and(incident);
    own = fixed.and(call.workflow());
  }

  /** Leaves out what differs between two runs of one seed: a query's time, and quoted replies. */
  static Map<String, Object> gist(Map<String, Object> args) {
    var gist = new HashMap<>(args);
    gist.remove("since");
    gist.values().removeIf(value -> value instanceof Map || value instanceof List);
    return gist;
  }

  Map<String, Object> answer(double topOdds, double errs) {
    return switch (arg("query")) {
      case "" -> Map.of("id", own.and(call.tool()).hex(8));
      case "pod" -> pod(arg("name"));
      case "replica-set", "stateful-set" -> Map.of("owner", stem(arg("name"), 1));
      case "cron-job" -> Map.of("service", stem(arg("name"), 1));
      case "job" -> Map.of("failed", common.fraction() < 0.9, "owner", stem(arg("name"), 1));
      case "locate" -> Map.of("namespace", part("object", "/", 0), "pod", part("object", "/", 1));
      case "log-index" -> Map.of("index", "logs-" + arg("namespace") + "-" + arg("service"));
      case "target-info" -> Map.of("cluster", part("instance", "\\.", 1));
      case "mounted-by" -> Map.of("pod", arg("claim").substring(arg("claim").indexOf('-') + 1));
      case "pod-info" -> Map.of("node", estate.nodeOf(arg("pod")));
      case "owner" -> Map.of("team", "team-" + fixed.below(40));
      case "on-call" -> Map.of("person", "oncall-" + fixed.and(shift()).below(120));
      case "last-deploy" -> lastDeploy();
      case "pods" -> Map.of("pods", estate.pods(incident, arg("service")));
      case "job-pods" -> pods(1 + fixed.below(3), i -> arg("name") + "-" + fixed.and(i).hex(5));
      case "pods-on" -> pods(4 + common.below(5), i -> anyPod(common.and(i)));
      case "worst-pods" -> Map.of("pods", worstThree());
      case "worst-pod" -> Map.of("pod", podsNow().get(flicker()));
      case "hog" -> Map.of("pod", anyPod(common));
      case "worst-upstream" -> Map.of("service", upstream(arg("service")));
      case "slowest-span" -> Map.of("service", upstream(estate.serviceOf(incident)));
      case "caller" -> Map.of("service", caller());
      case "pod-error" -> Map.of("signature", signature(stem(arg("pod"), 2)));
      case "top-error" -> Map.of("signature", signature(arg("service")), "hits", from(0, 9_000));
      case "slowest-route" -> Map.of("route", slowestRoute());
      case "slow-statement" -> Map.of("id", usualOrNew(fixed, common).hex(12));
      case "biggest-folder" -> Map.of("folder", FOLDERS.get(seed.and(incident).rank(0.6, 0.3)));
      case "search" -> Map.of("trace", own.hex(16));
      case "node-busy" -> Map.of("percent", common.fraction() < 0.6 ? from(91, 100) : from(30, 90));
      case "error-rate" -> Map.of("rate", common.fraction() < 0.85 ? from(6, 306) : from(0, 5));
      case "errors-in-version" ->
          Map.of("hits", common.fraction() < 0.7 ? from(100, 3_100) : from(0, 100));
      case "headroom" -> Map.of("available", common.fraction() < 0.92);
      case "ready" -> Map.of("ready", podsAreReplaced());
      case "decide" -> decision(topOdds == 0 ? MODELS_USUAL_CHOICE : topOdds, errs);
      default -> Map.of("value", from(0, 100_000));
    };
  }

  private Map<String, Object> pod(String name) {
    var app = stem(name, 2);
    var container = seed.and(app).and("container").fraction() < 0.8 ? app : "app";
    return Map.of(
        "owner", stem(name, 1),
        "container", stem(name, 1).endsWith("-db") ? "db" : container,
        "node", estate.nodeOf(name),
        "uid", fixed.hex(12));
  }

  private Map<String, Object> lastDeploy() {
    var age = common.and("age");
    long minutes = common.fraction() < 0.35 ? 5 + age.below(50) : 100 + age.below(9_000);
    var version = estate.rollout(incident, arg("service")).and("sha").hex(7);
    return Map.of("minutes_ago", minutes, "version", version);
  }

  /** A {@code patch} replaces the pods within 3 to 12 s. */
  private boolean podsAreReplaced() {
    return made.secondsSince("patch") >= 3 + 9 * seed.and(call.workflow()).and("takes").fraction();
  }

  /** One time in four, {@code scale} changes them too. */
  private List<String> podsNow() {
    boolean changed =
        podsAreReplaced() || (made.has("scale") && seed.and(call.workflow()).fraction() < 0.25);
    return estate.pods(changed ? call.workflow() : incident, arg("service"));
  }

  private List<String> worstThree() {
    var pods = estate.pods(incident, arg("service"));
    if (own.fraction() < 2 * FLICKER) {
      Collections.swap(pods, 1 + own.and("which").below(2), pods.size() - 1);
    }
    return List.copyOf(pods.subList(0, 3));
  }

  private String anyPod(Draw draw) {
    return estate.pods(incident, estate.anyService(draw)).getFirst();
  }

  private static Map<String, Object> pods(int count, IntFunction<String> name) {
    return Map.of("pods", IntStream.range(0, count).mapToObj(name).toList());
  }

  private String upstream(String service) {
    var upstreams = seed.and("upstream").and(service);
    int rank = upstreams.and(incident).rank(0.6, 0.22, 0.1) + flicker();
    return estate.anyService(upstreams.and(rank));
  }

  private String caller() {
    return fixed.fraction() < 0.6 ? estate.serviceOf(incident) : estate.anyService(fixed.and(1));
  }

  private String signature(String service) {
    var errors = seed.and("signature").and(service);
    return ERRORS.get(usualOrNew(errors, errors.and("rank").and(incident)).below(ERRORS.size()));
  }

  private String slowestRoute() {
    var route = fixed.and(common.rank(0.6, 0.25) + flicker());
    return "/v1/" + Estate.TRADES.get(route.below(Estate.TRADES.size()));
  }

  /** One of two usual culprits, or else one of this incident's own. */
  private Draw usualOrNew(Draw culprits, Draw which) {
    int rank = which.rank(0.55, 0.2) + flicker();
    return rank < 2 ? culprits.and(rank) : culprits.and(incident);
  }

  /** A model's next look, and its reasoning, which is never the same. A draft errs plausibly. */
  private Map<String, Object> decision(double usual, double errs) {
    var round = call.args().get("round");
    double rest = 1 - usual;
    double[] odds = {usual, rest * 0.4, rest * 0.2, rest * 0.2};
    var draw = seed.and(call.workflow()).and(round);
    int right = draw.rank(odds);
    int rank = right;
    for (int tries = 0; rank == right && draw.and("errs").fraction() < errs && usual < 1; tries++) {
      rank = draw.and(tries).rank(odds);
    }
    return Map.of("choice", "look-" + round + "-" + rank, "thought", own.hex(16));
  }

  private long shift() {
    return (long) (Arrival.secondsOf(call.workflow()) / SHIFT_SECONDS);
  }

  private int flicker() {
    return own.fraction() < FLICKER ? 1 : 0;
  }

  private long from(long least, int bound) {
    return least + own.below((int) (bound - least));
  }

  private String arg(String name) {
    return call.args().get(name) instanceof String text ? text : "";
  }

  private String part(String name, String separator, int index) {
    var parts = arg(name).split(separator, -1);
    return index < parts.length ? parts[index] : "";
  }
}
