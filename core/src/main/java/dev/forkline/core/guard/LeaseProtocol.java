package dev.forkline.core.guard;

import dev.forkline.core.guard.Mail.Disuse;
import dev.forkline.core.guard.Mail.Grant;
import dev.forkline.core.guard.Mail.Report;
import dev.forkline.core.guard.Mail.Seat;
import dev.forkline.core.guard.Mail.Sender;
import dev.forkline.core.guard.Mail.Serial;
import dev.forkline.core.guard.servers.DueQueue;
import dev.forkline.core.guard.servers.ServerExchange;
import dev.forkline.core.state.Sharding;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A guard's dealings with the other nodes: it reports for the gates, and keeps the ledgers of the
 * shards that the node leads. One thread at a time.
 */
public final class LeaseProtocol {
  /** The coordinators, as this one believes them to be. A wrong belief costs only time. */
  public interface Cluster {
    int shards();

    /** The same, once the cluster has had another count. */
    default @Nullable Integer grownCount() {
      return null;
    }

    /** Those that are heard from, this one included. */
    List<String> live();

    @Nullable String leader(int shard);
  }

  private final Guard guard;
  private final Cluster cluster;
  private final Map<ToolId, Ledger> ledgers = new HashMap<>();
  private final DueQueue<ToolId> schedule = new DueQueue<>();
  private final RestingGates resting = new RestingGates();
  private final ServerExchange servers;

  /** The tools that the next {@link #send} looks at. */
  private final Set<ToolId> changed = new TreeSet<>();

  private long serials;
  private long dueAt;

  public LeaseProtocol(Guard guard, Cluster cluster) {
    this.guard = guard;
    this.cluster = cluster;
    servers = new ServerExchange(guard.servers(), new Keepers());
  }

  /** Takes in a node's mail, which may be this node's own. Call {@link #send} afterwards. */
  public void receive(String from, Mail mail, long now) {
    int shards = cluster.shards(); // First, so that it is no later than the count that is checked.
    if (!Objects.equals(mail.shards(), cluster.grownCount())) {
      return; // The term of a child's keeper would be taken for its parent's, and depose that.
    }
    if (mail.servers() != null) {
      servers.receive(from, mail.servers(), now);
    }
    for (Grant grant : mail.grants()) {
      changed.add(grant.tool());
      guard.heardOfKeeper(
          grant.tool().shard(Objects.requireNonNullElse(mail.shards(), shards)),
          grant.serial().term());
      ToolGate gate = gate(grant.tool(), grant.quota());
      gate.salvage(grant);
      gate.obey(from, grant, now).forEach(Runnable::run);
    }
    for (Report report : mail.reports()) {
      if (report.disuse() == Disuse.RESTING && !ledgers.containsKey(report.tool())) {
        continue; // Or the answers to a ledger's last grants would open the next.
      }
      changed.add(report.tool());
      ToolGate gate = gate(report.tool(), report.quota());
      Ledger ledger = openLedger(gate, guard.seats.sender(), now);
      if (ledger != null) {
        ledger.hear(from, mail.sender(), report, now);
      }
    }
  }

  private ToolGate gate(ToolId tool, Quota senders) {
    ToolGate gate = guard.gate(tool, senders);
    if (!gate.quota().equals(senders)) {
      guard.redefine(gate, senders);
    }
    return gate;
  }

  /** The mail that is due, by the node that it is for. */
  public Map<String, Mail> send(long now) {
    // Seats are read first, so that a report counts every call that they claim to have taken over.
    Sender self = guard.seats.sender();
    Integer shards = cluster.grownCount();
    var mail = new TreeMap<String, Mail>();
    guard.takeNews(changed);
    schedule.takeDue(now, changed);
    if (!changed.isEmpty()) {
      guard.seats.coordinators = Math.max(1, cluster.live().size());
    }
    for (ToolId tool : changed) {
      ToolGate gate = guard.find(tool);
      if (gate != null) {
        attend(gate, self, mail, now);
      }
    }
    changed.clear();
    for (ToolGate gate : resting.takeSpare(guard::isDeleted, now)) {
      if (guard.retire(gate)) {
        ledgers.remove(gate.id);
      }
    }
    servers
        .send(guard.format(), now)
        .forEach(
            (node, letter) -> {
              Mail rest = to(node, self, mail);
              mail.put(node, new Mail(self, rest.reports(), rest.grants(), letter));
            });
    dueAt = Math.min(now + Pacing.BUSY_MILLIS, Math.min(schedule.nextAt(), servers.dueAt()));
    if (!Objects.equals(shards, cluster.grownCount())) {
      return Map.of(); // It has changed meanwhile.
    }
    mail.replaceAll((_, it) -> new Mail(self, it.reports(), it.grants(), it.servers(), shards));
    return mail;
  }

  private void attend(ToolGate gate, Sender self, Map<String, Mail> mail, long now) {
    if (now >= gate.reportAt()) {
      guard.redefine(gate);
      report(gate, self, mail, now);
    }
    Ledger ledger = ledgers.containsKey(gate.id) ? openLedger(gate, self, now) : null;
    if (ledger != null && now >= ledger.dueAt()) {
      ledger.share(
          cluster.live(),
          guard.format(),
          (node, grant) -> to(node, self, mail).grants().add(grant),
          now);
      if (ledger.isClosed()) {
        ledgers.remove(gate.id);
        ledger = null;
      }
    }
    schedule.set(
        gate.id, Math.min(gate.reportAt(), ledger == null ? Long.MAX_VALUE : ledger.dueAt()));
  }

  /** When {@link #send} is next due, unless mail or news comes first. */
  public long dueAt() {
    return dueAt;
  }

  private void report(ToolGate gate, Sender self, Map<String, Mail> mail, long now) {
    gate.tick(now).forEach(Runnable::run);
    String keeper = cluster.leader(gate.id.shard(cluster.shards()));
    Report report = gate.report(keeper, self, now);
    if (gate.isResting()) {
      resting.add(gate, now);
    }
    if (keeper != null && report.quota().isDeclared()) {
      to(keeper, self, mail).reports().add(report);
    }
  }

  private static Mail to(String node, Sender self, Map<String, Mail> mail) {
    return mail.computeIfAbsent(
        node, _ -> new Mail(self, new ArrayList<>(), new ArrayList<>(), null));
  }

  /** The tool's ledger, if it declares a limit and this node leads its shard. */
  private @Nullable Ledger openLedger(ToolGate gate, Sender self, long now) {
    int shard = gate.id.shard(cluster.shards());
    long term = self.seats().stream().filter(it -> it.shard() == shard).mapToLong(Seat::term).sum();
    SeatLog log = gate.quota().isDeclared() ? guard.seats.log(shard, term) : null;
    Ledger known = ledgers.get(gate.id);
    if (known != null && (log == null || known.term != term)) {
      ledgers.remove(gate.id);
      known.abandon();
    }
    return log == null
        ? null
        : ledgers.computeIfAbsent(
            gate.id,
            _ ->
                new Ledger(
                    gate,
                    new Coverage(cluster.shards(), guard.seats::newestTerm),
                    () -> new Serial(term, ++serials),
                    log,
                    () -> guard.noteNews(gate.id),
                    now));
  }

  private final class Keepers implements ServerExchange.Keepers {

    @Override
    public @Nullable String keeper(String server) {
      return cluster.leader(Sharding.shardOf(server, cluster.shards()));
    }

    @Override
    public long term(String server) {
      return guard.seats.term(Sharding.shardOf(server, cluster.shards()));
    }
  }
}
