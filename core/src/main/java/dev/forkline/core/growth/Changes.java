package dev.forkline.core.growth;

import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.LockBid;
import dev.forkline.core.state.LockTicket;
import dev.forkline.core.state.SharedKey;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What has changed in a parent's store since its copy last looked. Thread-safe. */
final class Changes {
  /** One thing to read again. */
  sealed interface Changed {}

  record OfProgress(WorkflowKey key) implements Changed {}

  record OfPostscripts(WorkflowKey key) implements Changed {}

  /** A store cannot give one write's state, so it is kept here. It is null once forgotten. */
  record OfWrite(WriteId id, Write.@Nullable State state) implements Changed {}

  record OfKey(KeyId id) implements Changed {}

  /** The ticket is null once it has gone. */
  record OfTicket(LockBid bid, @Nullable LockTicket ticket) implements Changed {}

  record OfFiring(WorkflowKey alert) implements Changed {}

  private Map<Object, Changed> bySubject = new LinkedHashMap<>();
  private long endings;

  synchronized void note(Batch batch) {
    for (Fact fact : batch.facts()) {
      switch (fact) { // No default: whatever else a store comes to hold must be copied too.
        case Fact.Advanced last when last.progress().status().isEnded() -> {
          bySubject.remove(new OfProgress(last.key())); // It is now among the endings.
          endings++;
        }
        case Fact.Advanced last -> add(new OfProgress(last.key()));
        case Fact.PostscriptsAdded more -> add(new OfPostscripts(more.key()));
        case Fact.WriteChanged(var write) -> put(write.order().id(), write.state());
        case Fact.WriteMoved(var id, var state) -> put(id, state);
        case Fact.WriteForgotten(var id) -> put(id, null);
        case Fact.KeyChanged(var key) -> add(new OfKey(key.id()));
        case Fact.KeyFreed(var id) -> add(new OfKey(id));
        case Fact.LockChanged(var ticket) ->
            bySubject.put(ticket.bid(), new OfTicket(ticket.bid(), ticket));
        case Fact.LockLeft(var bid) -> bySubject.put(bid, new OfTicket(bid, null));
        case Fact.FiringChanged(var firing) -> add(new OfFiring(firing.alert()));
        // These come with a workflow's progress.
        case Fact.ProgramLogged _,
            Fact.Started _,
            Fact.StepCommitted _,
            Fact.StepEncoded _,
            Fact.ValueLogged _,
            Fact.ItemsChanged _ -> {}
        // These are of the whole shard. Export reads them once it is sealed.
        case Fact.Allowed _,
            Fact.ProgramKept _,
            Fact.Refills _,
            Fact.OlderKeysEnded _,
            Fact.OlderResumesEnded _,
            Fact.OldClaimsEnded _ -> {}
        case Fact.Acted _ -> {} // The parent keeps it, and the audit trail asks every shard.
        // Only a steward logs these.
        case Fact.RemitChanged _,
            Fact.Emptied _,
            Fact.WorkflowLeft _,
            Fact.IdKept _,
            Fact.PostscriptsKept _ -> {}
      }
    }
  }

  private void add(Changed changed) {
    bySubject.put(changed, changed);
  }

  private void put(WriteId id, Write.@Nullable State state) {
    bySubject.put(id, new OfWrite(id, state));
  }

  /** Adds what was open as the copy began. What has been noted since is no older. */
  synchronized void include(
      List<Write> writes, List<SharedKey> keys, List<LockTicket> tickets, List<WorkflowKey> live) {
    for (Write write : writes) {
      bySubject.putIfAbsent(write.order().id(), new OfWrite(write.order().id(), write.state()));
    }
    keys.forEach(key -> add(new OfKey(key.id())));
    tickets.forEach(it -> bySubject.putIfAbsent(it.bid(), new OfTicket(it.bid(), it)));
    live.forEach(key -> add(new OfProgress(key)));
  }

  /** Since the copy began. */
  synchronized long endings() {
    return endings;
  }

  synchronized int size() {
    return bySubject.size();
  }

  synchronized List<Changed> take() {
    List<Changed> taken = List.copyOf(bySubject.values());
    bySubject = new LinkedHashMap<>();
    return taken;
  }
}
