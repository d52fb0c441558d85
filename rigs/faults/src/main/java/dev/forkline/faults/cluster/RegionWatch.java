package dev.forkline.faults.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.faults.clients.Api;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Recorder;
import dev.forkline.faults.record.Rule;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Holds the cluster's account of its regions to what the run knows of them. */
public record RegionWatch(LocalCluster cluster, Api api, Recorder recorder) {
  private static final Duration MOVE_LIMIT = Duration.ofMinutes(4);

  /** As long as a shard may stand still. */
  private static final Duration NOTICE_LIMIT = Duration.ofSeconds(5);

  /** Waits until no region has a majority of any group, and the cluster says so. */
  public void awaitSpread() {
    List<String> all = Stream.of(Region.values()).map(Region::word).toList();
    expect(
        Rule.REGIONS_ARE_SPREAD,
        cluster.coordinators().getFirst(),
        MOVE_LIMIT,
        status ->
            words(status.path("survives_loss_of")).equals(all)
                && groups(status).allMatch(this::isSpread));
  }

  private boolean isSpread(JsonNode group) {
    return !group.path("moving").asBoolean()
        && group.path("replicas").size() == 5
        && Stream.of(Region.values()).allMatch(region -> replicasIn(region, group) <= 2);
  }

  /** Before a rebuild, every replica of the other big regions is needed. */
  void expectLoss(Region lost) {
    List<String> spare = List.of(lost.word());
    expect(
        Rule.REGION_LOSS_IS_TOLD,
        survivorOf(lost),
        NOTICE_LIMIT,
        status ->
            words(status.path("survives_loss_of")).equals(spare)
                && !status.path("placement_warnings").isEmpty());
    expect(
        Rule.WITNESS_HANDS_OVER,
        survivorOf(lost),
        NOTICE_LIMIT,
        status -> groups(status).allMatch(group -> isLedOutside(lost, group)));
  }

  private boolean isLedOutside(Region lost, JsonNode group) {
    return cluster
        .find(group.path("leader").asText())
        .map(Region::of)
        .filter(region -> region != lost && region != Region.WITNESS)
        .isPresent();
  }

  /** Waits until every group could lose one more replica, and nothing moves. */
  boolean awaitRebuild(Region lost) {
    int spares = lost == Region.WITNESS ? 1 : Region.EAST.among(cluster.coordinators()).size() - 2;
    long mostLeft = Math.max(0, (lost == Region.WITNESS ? 1 : 2) - spares);
    return expect(
        Rule.REGION_IS_REBUILT,
        survivorOf(lost),
        MOVE_LIMIT,
        status ->
            groups(status)
                .allMatch(
                    it -> !it.path("moving").asBoolean() && replicasIn(lost, it) <= mostLeft));
  }

  private Node survivorOf(Region lost) {
    return cluster.coordinators().stream()
        .filter(it -> Region.of(it) != lost)
        .findFirst()
        .orElseThrow();
  }

  private long replicasIn(Region region, JsonNode group) {
    List<String> replicas = words(group.path("replicas"));
    return region.among(cluster.coordinators()).stream()
        .filter(it -> replicas.contains(it.id()))
        .count();
  }

  private boolean expect(Rule rule, Node asked, Duration limit, Predicate<JsonNode> holds) {
    var last = new AtomicReference<>("");
    boolean held =
        Clock.await(
            limit,
            () -> {
              Clock.sleep(200);
              Api.Answer answer = api.get(asked.api(), "/v1/cluster");
              last.set(answer.text());
              return answer.status() == 200 && holds.test(answer.json());
            });
    recorder.probe(rule, held, held ? asked.id() : asked.id() + " says " + last.get());
    return held;
  }

  private static Stream<JsonNode> groups(JsonNode status) {
    return Stream.concat(Stream.of(status.path("metadata")), status.path("shards").valueStream());
  }

  private static List<String> words(JsonNode list) {
    return list.valueStream().map(JsonNode::asText).toList();
  }
}
