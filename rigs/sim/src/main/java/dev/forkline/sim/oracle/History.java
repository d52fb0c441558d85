package dev.forkline.sim.oracle;

import static dev.forkline.sim.world.Violation.require;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.Glimpse;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.sim.world.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** All that the oracle has seen. */
final class History {
  /** The tools whose limits have been changed. */
  final Set<String> relimited = new HashSet<>();

  /** Each tool's later definitions, in order. */
  final List<Redefinition> redefinitions = new ArrayList<>();

  /** When each read's order reached a worker, where it may then wait for room. */
  final Map<CallId, Long> arrivals = new HashMap<>();

  /** When each call's order first left its leader. */
  final Map<CallId, Long> orderedAt = new HashMap<>();

  /** When each read's result first reached a leader, which a slow line can put off. */
  final Map<Result, Long> heardAt = new HashMap<>();

  /** When each namespace's work last waited for room in a coordinator. */
  final Map<String, Long> lackedRoomAt = new HashMap<>();

  final Map<CallId, Round> rounds = new HashMap<>();
  final Set<Hedge> hedges = new HashSet<>();

  /** The reads that were ordered as scouts or hints. */
  final Map<CallId, Glimpse> glimpses = new HashMap<>();

  final Set<CallId> probes = new HashSet<>();

  /** When a leader last found no worker in each pool. */
  final Map<PoolId, Long> emptyAt = new HashMap<>();

  /** When each leader lost its majority, by its shard and term. */
  final Map<List<Long>, Long> depositions = new HashMap<>();

  /** When a leader came, went or heard what a worker holds, or a worker was lost. */
  final NavigableSet<Long> unsettledAt = new TreeSet<>();

  /** Whether a node may know nothing of a worker that an earlier leader has used. */
  boolean workersLinkToSome;

  final RepeatedQuestions questions = new RepeatedQuestions();

  long firstSpeculatedAt = Long.MAX_VALUE;
  long lastThrownAt = Long.MIN_VALUE;

  /** The reads in their turns that are on pools' lines or at their workers. */
  final Map<CallId, Version> readsOnLines = new HashMap<>();

  /** How often each write's arguments were put on a pool's line. */
  final Map<WriteId, Integer> crossings = new HashMap<>();

  final List<Exchange> exchanges = new ArrayList<>();
  final Map<WorkflowKey, Dossier> dossiers = new LinkedHashMap<>();
  final Map<WriteId, Deed> deeds = new LinkedHashMap<>();
  final Map<CallId, Deed> deedsByAttempt = new HashMap<>();
  final Map<WorkerId, Long> diedAt = new HashMap<>();

  /** The workflow that has committed each prepared call. */
  final Map<Exchange, WorkflowKey> adopters = new HashMap<>();

  /** The step that a read was ordered to follow, and the round of its poll. */
  record Round(int after, int number) {}

  /** Another worker may forge one. */
  record Result(CallId read, WorkerId from) {}

  record Hedge(String namespace, int step, Json args, long orderedAt) {}

  record Redefinition(Tool tool, long at, long knownBy) {}

  /** Those of its name that came after the last time that it was defined just so. */
  List<Redefinition> definitionsAfter(Tool tool) {
    return redefinitions.reversed().stream()
        .filter(each -> each.tool().name().equals(tool.name()))
        .takeWhile(each -> !each.tool().digest().equals(tool.digest()))
        .toList();
  }

  /** Null if the leader that ordered it still leads. */
  @Nullable Long deposedAt(CallId call) {
    return depositions.get(List.of((long) call.shard(), call.term()));
  }

  boolean isHedge(Exchange attempt) {
    String namespace = attempt.call.workflow().namespace();
    long at = orderedAt.getOrDefault(attempt.call.id(), 0L);
    return attempt.call.idempotencyKey() == null
        && hedges.contains(new Hedge(namespace, attempt.step, attempt.call.args(), at));
  }

  Dossier dossier(WorkflowKey key) {
    return dossiers.computeIfAbsent(key, _ -> new Dossier());
  }

  Course course(WorkflowKey key) {
    Course course = dossier(key).course;
    if (course == null) {
      throw new Violation("rule 7: a workflow is durable before anything shows it", key);
    }
    return course;
  }

  /** The exchange whose reply is exactly this output. */
  Exchange source(JsonNode output, Object subject) {
    String name = output.path("reply").asText();
    require(name.startsWith("#"), "rule 1: an output is a whole real reply", subject);
    Exchange exchange = exchanges.get(Integer.parseInt(name, 1, name.length() - 1, 10));
    require(
        Json.of(output).equals(exchange.body), "rule 1: an output is a whole real reply", subject);
    return exchange;
  }
}
