package dev.forkline.core.guard.servers;

import dev.forkline.core.guard.servers.ServerMail.Report;
import dev.forkline.core.guard.servers.ServerMail.View;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Reports for a node's gates, and keeps the ledgers of its shards. One thread at a time. */
public final class ServerExchange {
  /** Who keeps each server's ledger, as this node believes. A wrong belief costs only guesses. */
  public interface Keepers {

    @Nullable String keeper(String server);

    /** The term in which this node keeps the ledger, or 0 if it does not. */
    long term(String server);
  }

  private final Servers servers;
  private final Keepers keepers;
  private final SequencedMap<String, ServerLedger> ledgers = new LinkedHashMap<>(16, 0.75f, true);
  private final DueQueue<String> schedule = new DueQueue<>();
  private Map<String, ServerMail> mail = new TreeMap<>();

  public ServerExchange(Servers servers, Keepers keepers) {
    this.servers = servers;
    this.keepers = keepers;
  }

  /** Takes in a node's mail, which may be this node's own. Call {@link #send} afterwards. */
  public void receive(String from, ServerMail letter, long now) {
    for (View view : letter.views()) {
      ServerGate gate = servers.gate(view.server());
      gate.take(from, view, now);
      gate.releaseWrites(now).forEach(Runnable::run);
    }
    for (Report report : letter.reports()) {
      long term = keepers.term(report.server());
      if (term > 0) {
        to(from).views().add(hear(from, report, term, now));
      }
    }
  }

  private View hear(String from, Report report, long term, long now) {
    if (ledgers.size() > Servers.MAX_SERVERS) {
      ledgers.pollFirstEntry();
    }
    return ledgers
        .compute(
            report.server(),
            (_, known) -> known != null && known.term == term ? known : new ServerLedger(term, now))
        .hear(from, report, now);
  }

  /** The mail that is due, by the node that it is for. */
  public Map<String, ServerMail> send(int format, long now) {
    var due = new TreeSet<String>();
    for (String server = servers.news.poll(); server != null; server = servers.news.poll()) {
      due.add(server);
    }
    schedule.takeDue(now, due);
    for (String server : due) {
      ServerGate gate = servers.find(server);
      if (gate != null) {
        if (now >= gate.reportAt()) {
          report(gate, format, now);
          gate.releaseWrites(now).forEach(Runnable::run);
        }
        schedule.set(server, gate.reportAt());
      }
    }
    Map<String, ServerMail> sent = mail;
    mail = new TreeMap<>();
    return sent;
  }

  private void report(ServerGate gate, int format, long now) {

    String keeper = keepers.keeper(gate.server);
    Report report = gate.report(keeper, format, now);
    if (keeper != null) {
      to(keeper).reports().add(report);
    }
  }

  private ServerMail to(String node) {
    return mail.computeIfAbsent(node, _ -> new ServerMail(new ArrayList<>(), new ArrayList<>()));
  }

  /** When {@link #send} is next due, unless mail or news comes first. */
  public long dueAt() {
    return schedule.nextAt();
  }
}
