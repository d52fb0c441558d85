package dev.forkline.sim.oracle;

import dev.forkline.core.state.CallId;
import dev.forkline.core.state.Resolution;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.Write;
import dev.forkline.sim.script.ScriptStep;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One write, with all its attempts. */
final class Deed {
  /** What is to happen once: a step's item, across a workflow and all that resume it. */
  record Purpose(WorkflowKey root, String step, int item) {}

  /** A shared key, as its runbook spells it. */
  record Key(String namespace, String tool, String text) {}

  final Write.Order order;
  final Course course;
  final Purpose purpose;
  final @Nullable Key key;
  final long windowMillis;

  /** Its turn cannot have come sooner. */
  final long earliestTurn;

  /** The intents that the log has committed, in order. */
  final List<Write.Intent> intents = new ArrayList<>();

  /** The order that stood beside each intent. */
  final Map<CallId, Write.Order> orders = new HashMap<>();

  /** When each intent was made, on its leader's clock. */
  final Map<CallId, Long> releasedAt = new HashMap<>();

  /** The order that was logged last. */
  Write.Order latest;

  final List<Exchange> sent = new ArrayList<>();

  /** How many attempts a person has truthfully called not applied. */
  int cleared;

  /** How many attempts a person has written off by force. Those may still take effect. */
  int writtenOff;

  boolean resolved;

  /** Whether its log shows that a person's word has settled it as applied. */
  boolean calledApplied;

  /** The latest word that its log shows. */
  @Nullable Resolution word;

  /** How many intents it had each time that a person gave it a new key. */
  final List<Integer> renewals = new ArrayList<>();

  /** Whether a restore has put it in doubt, which needs no intent. */
  boolean restored;

  /** Whether its workflow shows it as applied or in doubt. */
  boolean shown;

  /** When its key's shard recorded that it was applied. */
  long recordedAt = Long.MAX_VALUE;

  Deed(Write.Order order, Course course, @Nullable Key key, long windowMillis) {
    this.order = order;
    latest = order;
    this.course = course;
    earliestTurn = course.earliestTurn;
    this.key = key;
    this.windowMillis = windowMillis;
    purpose =
        new Purpose(
            (order.id().isNotice() ? course : course.root()).submission.key(),
            order.id().step(),
            order.id().item());
  }

  /** The attempt's number, from 1; 0 if no intent names it. */
  int numberOf(CallId call) {
    for (int index = 0; index < intents.size(); index++) {
      if (intents.get(index).call().equals(call)) {
        return index + 1;
      }
    }
    return 0;
  }

  /** How many new keys people had given it before this attempt. */
  long renewalsBefore(Exchange exchange) {
    return renewals.stream().filter(intents -> intents < numberOf(exchange.call.id())).count();
  }

  boolean isWrittenOff(Exchange exchange) {
    return numberOf(exchange.call.id()) <= writtenOff;
  }

  /** The attempts that were sent, and that no person has since called not applied. */
  Stream<Exchange> standing() {
    return sent.stream().filter(exchange -> numberOf(exchange.call.id()) > cleared);
  }

  boolean tookEffect() {
    return sent.stream().anyMatch(exchange -> exchange.body != null && !isWrittenOff(exchange));
  }

  /** An undo is no step's write either. */
  boolean isNotice() {
    return ScriptStep.indexOf(order.id().step()) < 0;
  }

  @Override
  public String toString() {
    return order.id().workflow() + " " + order.id().step() + "[" + order.id().item() + "]";
  }
}
