package dev.forkline.core.growth;

import dev.forkline.core.guard.ToolId;
import dev.forkline.core.state.EndedWorkflow;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Firing;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.LockBid;
import dev.forkline.core.state.LockTicket;
import dev.forkline.core.state.SharedKey;
import dev.forkline.core.state.Store;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns a parent's store into facts for its children, while it changes. Each round takes what has
 * changed since the last began, and some more of what was there before. What changes as it is read
 * is read again in the next round, so a round that finds the store still leaves the copies exact.
 */
final class Export {
  /** Of each kind, in one round. It doubles, so that endings cannot come faster than they go. */
  private static final int FIRST_PAGE = 4;

  private static final int MAX_PAGE = 16_384;

  private final Store store;
  private final Changes changes;
  private final Crates crates;
  private final ProgramExport programs;
  private final WorkflowExport workflows;
  private final Set<WriteId> sentWrites = new HashSet<>();

  /** Each returns false if it has more to add to the next consignment. */
  private final Deque<BooleanSupplier> round = new ArrayDeque<>();

  private int page;
  private long nextEnding;
  private long endingsPassed;
  private @Nullable KeyId lastKey;
  private @Nullable WorkflowKey lastAlert;
  private boolean moreEndings = true;
  private boolean moreKeys = true;
  private boolean moreFirings = true;

  Export(Store store, Changes changes, Crates crates) {
    this.store = store;
    this.changes = changes;
    this.crates = crates;
    programs = new ProgramExport(store, crates);
    workflows = new WorkflowExport(store, crates, programs);
  }

  long workflows() {
    return workflows.count();
  }

  /** Whether it has gone twice as fast as workflows end, and so is sure to catch up. */
  boolean isGaining() {
    return endingsPassed >= 2 * changes.endings();
  }

  boolean isRoundOver() {
    return round.isEmpty();
  }

  /** Whether this round takes all that there was when it began. */
  boolean hasCaughtUp() {
    return !moreEndings && !moreKeys && !moreFirings;
  }

  void beginRound(boolean sealed) {
    if (page == 0) {
      changes.include(store.writes(), store.openKeys(), store.lockTickets(), store.live());
    }
    page = sealed ? MAX_PAGE : Math.clamp(2L * page, FIRST_PAGE, MAX_PAGE);
    // Writes come before endings, or a child could drop a history that a doubt still needs.
    changes.take().forEach(this::plan);
    planEndings();
    planKeys();
    planFirings();
    if (sealed && hasCaughtUp()) {
      once(workflows::dropVanished);
      once(programs::addFoundSince);
      once(this::addRecordsOfTheShard);
    }
  }

  /** The next facts of this round, by child. */
  Map<Integer, List<Fact>> next() {
    while (!round.isEmpty() && crates.room() > 0 && round.getFirst().getAsBoolean()) {
      round.removeFirst();
    }
    return crates.take();
  }

  private void once(Runnable part) {
    round.add(
        () -> {
          part.run();
          return true;
        });
  }

  private void plan(Changes.Changed changed) {
    switch (changed) {
      case Changes.OfProgress(var key) -> round.add(() -> workflows.addLive(key));
      case Changes.OfPostscripts(var key) -> once(() -> workflows.addPostscripts(key));
      case Changes.OfWrite(var id, var state) -> once(() -> addWrite(id, state));
      case Changes.OfKey(var id) -> once(() -> addKey(id, store.key(id)));
      case Changes.OfTicket(var bid, var ticket) -> once(() -> addTicket(bid, ticket));
      case Changes.OfFiring(var alert) -> once(() -> addFiring(store.firing(alert)));
    }
  }

  /** In their order, by which a store expires them. */
  private void planEndings() {
    List<EndedWorkflow> endings = store.endings(nextEnding, page);
    moreEndings = endings.size() == page;
    for (EndedWorkflow ended : endings) {
      nextEnding = ended.number() + 1;
      round.add(() -> addEnded(ended));
    }
  }

  private boolean addEnded(EndedWorkflow ended) {
    boolean whole = workflows.addEnded(ended);
    endingsPassed += whole ? 1 : 0;
    return whole;
  }

  private void planKeys() {
    List<KeyId> ids = moreKeys ? store.appliedKeys(lastKey, page) : List.of();
    moreKeys = ids.size() == page;
    for (KeyId id : ids) {
      lastKey = id;
      plan(new Changes.OfKey(id));
    }
  }

  private void planFirings() {
    List<WorkflowKey> alerts = moreFirings ? store.alerts(lastAlert, page) : List.of();
    moreFirings = alerts.size() == page;
    for (WorkflowKey alert : alerts) {
      lastAlert = alert;
      plan(new Changes.OfFiring(alert));
    }
  }

  private void addWrite(WriteId id, Write.@Nullable State state) {
    int child = id.workflow().shard(crates.shards);
    Write.Order order = state != null && crates.isChild(child) ? store.order(id) : null;
    if (state != null && order != null) {
      sentWrites.add(id);
      long bytes = (long) order.args().size() + order.tool().size();
      crates.add(child, new Fact.WriteChanged(new Write(order, state)), bytes);
    } else if (sentWrites.remove(id)) {
      crates.add(child, new Fact.WriteForgotten(id), 0);
    }
  }

  private void addKey(KeyId id, @Nullable SharedKey key) {
    if (key == null) {
      crates.add(id.shard(crates.shards), new Fact.KeyFreed(id), 0);
      return;
    }
    SharedKey.Receipt receipt = key.receipt();
    long bytes = receipt == null ? 0 : (long) receipt.args().size() + receipt.output().size();
    if (key.knowsItsShard()) {
      crates.add(key.shard(crates.shards), new Fact.KeyChanged(key), bytes);
    } else {
      crates.addToAll(new Fact.KeyChanged(key), bytes);
    }
  }

  private void addTicket(LockBid bid, @Nullable LockTicket ticket) {
    crates.add(
        bid.lock().shard(crates.shards),
        ticket == null ? new Fact.LockLeft(bid) : new Fact.LockChanged(ticket),
        bid.key().length());
  }

  private void addFiring(@Nullable Firing firing) {
    if (firing != null) {
      crates.add(firing.alert().shard(crates.shards), new Fact.FiringChanged(firing), 0);
    }
  }

  private void addRecordsOfTheShard() {
    // Nobody knows whose the open calls are, so each heir counts them all until the workers answer.
    crates.addToAll(new Fact.Allowed(store.allowances()), 0);
    for (Fact.Refills refills : store.refills()) {
      crates.add(new ToolId(refills.namespace(), refills.tool()).shard(crates.shards), refills, 0);
    }
    if (store.haveOlderResumesEnded()) {
      crates.addToAll(new Fact.OlderResumesEnded(), 0);
    }
    if (store.haveOlderKeysEnded()) {
      crates.addToAll(new Fact.OlderKeysEnded(), 0);
    }
  }
}
