package dev.forkline.sim.cluster;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Store;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import dev.forkline.sim.oracle.Oracle;
import dev.forkline.sim.world.Fault;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.World;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Has a new leader evaluate a write step that has begun differently, as another release may. */
final class Rereading {
  private final World world;
  private final Store store;
  private final Map<WorkflowKey, Submission> submissions = new HashMap<>();
  private final Map<String, Program> programs = new HashMap<>();

  Rereading(World world, Store store, Oracle oracle) {
    this.world = world;
    this.store = store;
    for (WorkflowKey key : store.live()) {
      Progress progress = requireNonNull(store.progress(key));
      Optional<String> begun = begunStep(key, progress);
      if (begun.isPresent() && world.strikes(Fault.REREADING)) {
        oracle.reread(key);
        reread(requireNonNull(store.submission(key)), begun.get());
      }
    }
  }

  /** Of a group, it is one member that has begun. */
  private Optional<String> begunStep(WorkflowKey key, Progress progress) {
    return Stream.concat(
            store.writes().stream()
                .filter(it -> it.order().id().workflow().equals(key) && !it.state().detached())
                .map(it -> it.order().id().step()),
            progress.items().stream().filter(item -> item.args() != null).map(StepRecord::id))
        .filter(_ -> progress.owedNotice() == null && progress.undoing() == null)
        .findFirst();
  }

  private void reread(Submission old, String id) {
    Program program = requireNonNull(store.program(old.program()));
    JsonNode runbook = program.runbook().tree();
    var step =
        (ObjectNode)
            runbook.findParents("id").stream()
                .filter(it -> it.path("id").asText().equals(id.substring(id.lastIndexOf('.') + 1)))
                .findFirst()
                .orElseThrow();
    // Items that were shared have no arguments of their own, by which a shift could be seen.
    if (step.has("for_each") && !step.has("idempotency_key") && world.dice().chance(0.5)) {
      step.put("for_each", "['x'] + (" + step.path("for_each").asText() + ")");
    } else {
      step.put("if", world.dice().oneOf("false", "1 / 0 > 0"));
    }
    world.reachedIf(true, Race.BEGUN_STEP_REREAD);
    Program other = Program.of(Json.of(runbook), program.tools());
    programs.put(other.digest(), other);
    submissions.put(old.key(), withProgram(old, other.digest()));
  }

  private static Submission withProgram(Submission old, String program) {
    return new Submission(
        old.key(),
        old.nonce(),
        old.runbook(),
        program,
        old.input(),
        old.mode(),
        old.dryRun(),
        old.startedAt(),
        old.by(),
        old.traceParent(),
        old.resumedFrom(),
        old.ticket(),
        old.priority(),
        old.preparedAt(),
        old.origin(),
        old.rules(),
        old.labels(),
        old.version(),
        old.pages(),
        old.earlierStarters());
  }

  /** The store as the leader sees it. It gives the other readings until {@link #loaded}. */
  Store store() {
    if (programs.isEmpty()) {
      return store;
    }
    InvocationHandler handler =
        (_, method, arguments) -> {
          Object other =
              switch (method.getName()) {
                case "submission" -> submissions.get((WorkflowKey) arguments[0]);
                case "program" -> programs.get((String) arguments[0]);
                default -> null;
              };
          try {
            return other != null ? other : method.invoke(store, arguments);
          } catch (InvocationTargetException e) {
            throw e.getTargetException();
          }
        };
    return (Store)
        Proxy.newProxyInstance(Store.class.getClassLoader(), new Class<?>[] {Store.class}, handler);
  }

  /** Clients and resumes get what is stored. */
  void loaded() {
    submissions.clear();
  }
}
