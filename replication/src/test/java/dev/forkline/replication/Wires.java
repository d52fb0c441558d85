package dev.forkline.replication;

import static java.util.Objects.requireNonNull;

import dev.forkline.replication.wire.Message;
import dev.forkline.replication.wire.ReplicaNetwork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Lets a test decide the fate of each message between real hosts. */
final class Wires {
  record Call(String from, String to, Message.Request request) {
    boolean touches(String node) {
      return from.equals(node) || to.equals(node);
    }

    boolean between(String one, String other) {
      return touches(one) && touches(other);
    }

    boolean carriesEntries() {
      return request instanceof Message.Append append && append.raft().getEntriesCount() > 0;
    }

    /** Whether it carries an entry that names this node as a member. */
    boolean admits(String node) {
      return termAdmitting(node).isPresent();
    }

    /** The term of the first such entry. */
    OptionalLong termAdmitting(String node) {
      if (!(request instanceof Message.Append append)) {
        return OptionalLong.empty();
      }
      return append.raft().getEntriesList().stream()
          .filter(
              entry ->
                  entry.getConfigurationEntry().getPeersList().stream()
                      .anyMatch(peer -> peer.getId().toStringUtf8().equals(node)))
          .mapToLong(entry -> entry.getTerm())
          .findFirst();
    }

    boolean isProbe() {
      return request instanceof Message.Probe;
    }

    boolean isRealVote() {
      return request instanceof Message.Vote vote && !vote.raft().getPreVote();
    }
  }

  interface Delivery {
    Message.Reply deliver() throws IOException;
  }

  /** May deliver a call late, twice or never, and may lose its reply. */
  interface Rule {
    Message.Reply apply(Call call, Delivery delivery) throws IOException;
  }

  private final List<Rule> rules = new CopyOnWriteArrayList<>();
  private final Map<String, ReplicaNetwork> networks = new ConcurrentHashMap<>();

  /** Sees every call, whatever becomes of it. */
  volatile Consumer<Call> watcher = _ -> {};

  Rule add(Rule rule) {
    rules.add(rule);
    return rule;
  }

  Rule drop(Predicate<Call> lost) {
    return add(dropping(lost));
  }

  static Rule dropping(Predicate<Call> lost) {
    return (call, delivery) -> {
      if (lost.test(call)) {
        throw new IOException("dropped");
      }
      return delivery.deliver();
    };
  }

  Rule isolate(String node) {
    return drop(call -> call.touches(node));
  }

  void remove(Rule rule) {
    rules.remove(rule);
  }

  void heal() {
    rules.clear();
  }

  /** Sends a forged request, past all rules. */
  Message.Reply send(String from, Member to, Message.Request request) throws IOException {
    return requireNonNull(networks.get(from)).call(to, Cluster.GROUP, request, 10_000);
  }

  ReplicaNetwork around(String from, ReplicaNetwork real) {
    networks.put(from, real);
    return (to, group, request, timeout) -> {
      var call = new Call(from, to.id(), request);
      watcher.accept(call);
      Delivery delivery = () -> real.call(to, group, request, timeout);
      for (Rule rule : rules) {
        Delivery inner = delivery;
        delivery = () -> rule.apply(call, inner);
      }
      return delivery.deliver();
    };
  }
}
