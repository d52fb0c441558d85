package dev.forkline.sim.cluster;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.shard.Effect;
import dev.forkline.core.shard.Event;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import java.util.ArrayList;
import java.util.List;

/** Puts messages and facts into the short words of a trace. */
final class Narrator {
  private Narrator() {}

  static String of(Object thing) {
    return switch (thing) {
      case CallId(int shard, long term, long number, _) -> "s" + shard + "t" + term + "." + number;
      case WriteId id -> id.workflow() + ":" + id.step() + "[" + id.item() + "]";
      case WorkerId(String name, String incarnation, _) -> name + "." + incarnation;
      case WorkflowKey key -> key.toString();
      case KeyId key -> "key " + key.digest().substring(0, 4);
      case Version version -> version + version.args().toString() + " after " + version.after();
      case ToolCall call -> of(call.id()) + (call.speculative() ? " on a guess" : "");
      case Submission submission -> submission.key() + " " + submission.input();
      case Program program -> program.digest().substring(0, 4);
      case Write.Order order -> of(order.id()) + order.args();
      case Write.State state -> of(state.stage()) + " " + flags(state);
      case Reply.Found found -> found.submission().key() + " " + of(found.progress());
      case Progress progress ->
          progress.committed()
              + " steps, "
              + of(progress.phase())
              + (progress.stop() == null ? "" : ", stopping");
      case Phase.Ended end ->
          end.status() + " " + (end.error() == null ? end.output() : end.error());
      case Fact.Advanced advanced -> advanced.key() + " " + of(advanced.progress());
      case Effect.Answer answer -> "answers " + answer.id() + ": " + of(answer.reply());
      case Effect.Show show -> "will answer " + show.id() + ": " + of(show.plan().progress());
      case Effect.Send send -> "orders " + of(send.worker()) + ": " + of(send.message());
      case Effect.Tell tell -> "tells shard " + tell.shard() + ": " + of(tell.message());
      case Effect.Consult consult ->
          "consults shard " + consult.shard() + ": " + of(consult.message());
      case Event.Asked asked -> "request " + asked.id() + ": " + of(asked.request());
      case Event.Reported reported -> of(reported.worker()) + ": " + of(reported.message());
      case Event.Told told -> of(told.message());
      case List<?> list -> list.stream().map(Narrator::of).toList().toString();
      case Record record -> components(record);
      default -> thing.toString();
    };
  }

  private static String flags(Write.State state) {
    return state.attempts()
        + " attempts, "
        + state.senders().size()
        + " open"
        + (state.maybeApplied() ? ", maybe applied" : "")
        + (state.halted() ? ", halted" : "")
        + (state.detached() ? ", detached" : "");
  }

  private static String components(Record record) {
    var parts = new ArrayList<String>();
    for (var component : record.getClass().getRecordComponents()) {
      try {
        Object value = component.getAccessor().invoke(record);
        if (value instanceof Boolean flag) {
          parts.addAll(flag ? List.of(component.getName()) : List.of());
        } else if (value != null && !(value instanceof StepRecord.Timing)) {
          parts.add(of(value));
        }
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException("every message is a public record", e);
      }
    }
    return record.getClass().getSimpleName() + "(" + String.join(", ", parts) + ")";
  }
}
