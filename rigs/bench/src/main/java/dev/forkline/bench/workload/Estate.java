package dev.forkline.bench.workload;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * The services, pods and nodes that incidents are about, named as Kubernetes names them. They
 * follow the incident, so its alerts mostly agree. Every number here is assumed, and was fixed
 * before any tuning.
 */
final class Estate {
  static final List<String> TRADES =
      List.of(
          "cart", "search", "billing", "auth", "media", "geo", "mail", "risk", "feed", "stock",
          "price", "ledger", "chat", "promo", "tax", "quote", "rider", "menu", "order", "vault");
  private static final List<String> ROLES =
      List.of(
          "api", "worker", "gateway", "sync", "edge", "core", "batch", "store", "proxy", "web",
          "index", "relay", "admin", "push", "cache", "rules", "export", "stream", "mobile",
          "hooks");
  private static final int SERVICES = TRADES.size() * ROLES.size();
  private static final Zipf POPULARITY = new Zipf(SERVICES, 0.8);
  private static final int NODES = 200;

  /** The share of incidents that find a service rolled out since its last one. */
  private static final double ROLLED_OUT = 0.7;

  /** How often an alert names a pod other than the incident's worst. */
  private static final double OTHER_POD = 0.3;

  private final Draw seed;
  private final boolean newServices;

  Estate(Workload.Incidents incidents, long seed) {
    this.seed = new Draw(seed);
    newServices = incidents.newServices();
  }

  /** The service that is in trouble. */
  String serviceOf(String incident) {
    var draw = seed.and("incident").and(incident);
    return newServices ? anyService(draw) : service(POPULARITY.rank(draw));
  }

  String anyService(Draw draw) {
    var known = service(draw.below(SERVICES));
    if (!newServices) {
      return known;
    }
    var own = "x" + draw.and("name").hex(7);
    return List.of(own, own + known.substring(known.indexOf('-')), known + "-" + own)
        .get(draw.and("form").below(3));
  }

  private static String service(int number) {
    int trades = TRADES.size();
    return TRADES.get(number % trades) + "-" + ROLES.get((number / trades + number) % ROLES.size());
  }

  /** What an alert of the incident gives to a runbook's input of this name. */
  String subject(String input, String incident, Draw alert) {
    var service = serviceOf(incident);
    var draw = seed.and("subject").and(incident);
    var member = service + "-db-" + draw.below(3);
    int pod = alert.fraction() < OTHER_POD ? 1 : 0;
    return switch (input) {
      case "service" -> service;
      case "pod" -> pods(incident, service).get(pod);
      case "object" ->
          TRADES.get(seed.and(service).and("namespace").below(TRADES.size()))
              + "/"
              + pods(incident, service).get(pod);
      case "job" -> service + "-nightly-" + (29_000_000 + draw.below(1_000_000));
      case "instance" -> member + "." + service + "-db.prod.svc:9187";
      case "claim" -> "data-" + member;
      default ->
          throw new IllegalArgumentException(
              "an alert names a service, pod, object, job, instance or claim, and no " + input);
    };
  }

  /** Stands for the version of the service that the incident meets. */
  Draw rollout(String incident, String service) {
    var draw = seed.and("rollout").and(service);
    return draw.and(incident).fraction() < ROLLED_OUT ? draw.and(incident) : draw;
  }

  /** Three to six, with the worst first. */
  List<String> pods(String incident, String service) {
    var rollout = rollout(incident, service);
    var pods = new ArrayList<String>();
    for (int i = 3 + seed.and(service).below(4); i > 0; i--) {
      pods.add(service + "-" + rollout.hex(9) + "-" + rollout.and(i).hex(5));
    }
    Collections.shuffle(pods, new Random(rollout.and(incident).bits()));
    return pods;
  }

  String nodeOf(String pod) {
    int node = seed.and("node").and(pod).below(NODES);
    return "ip-10-0-" + (node / 16) + "-" + (11 + node * 7 % 240);
  }

  /** The name without its last so many parts. A wrong guess may have fewer. */
  static String stem(String name, int parts) {
    return parts == 0
        ? name
        : stem(name.substring(0, Math.max(0, name.lastIndexOf('-'))), parts - 1);
  }
}
