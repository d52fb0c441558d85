package dev.forkline.core.growth;

import dev.forkline.core.state.Descent;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Store;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Sends one parent's {@link Export} to its children, for one attempt in one term. It reads on only
 * when each child has stored what it was sent.
 */
final class Shipper {
  /** A seal lasts for the rest of one round and one more, so rounds must be this short first. */
  private static final long CLOSE_MILLIS = Growth.MAX_SEAL_MILLIS / 4;

  /** Among many busy parents one is always slower. Two such rounds still fit a seal. */
  private static final long CLOSE_ENOUGH_MILLIS = Growth.MAX_SEAL_MILLIS * 2 / 5;

  /** How long a copy that has caught up holds out for the shorter pause. */
  private static final long CHOOSY_MILLIS = 5_000;

  /** Between the rounds of a copy that has caught up. */
  private static final long REST_MILLIS = 100;

  /** Between consignments of old history, while workflows need the node. */
  private static final long YIELD_MILLIS = 500;

  /** A copy that is this far behind is not going to end, and must not fill the heap. */
  private static final int MAX_CHANGES = 500_000;

  final Changes changes = new Changes();

  private final Growth order;
  private final Descent parent;
  private final long term;
  private final StewardPorts node;
  private final Export export;

  /** How many consignments each child has been sent. */
  private final Map<Integer, Long> sent = new TreeMap<>();

  private int unanswered;
  private long roundBeganAt;
  private long choosyUntil = Long.MAX_VALUE;
  private boolean sealed;
  private boolean isLastRound;
  private boolean close;
  private boolean stopped;
  private volatile Headway headway;

  /** Set if the cluster has grown already. */
  private @Nullable Runnable afterLateCopy;

  Shipper(Growth order, Descent parent, long term, Store store, StewardPorts node, long bytes) {
    this.order = order;
    this.parent = parent;
    this.term = term;
    this.node = node;
    for (int child = parent.shard() + order.from(); child < order.to(); child += order.from()) {
      sent.put(child, 0L);
    }
    export = new Export(store, changes, new Crates(List.copyOf(sent.keySet()), order.to(), bytes));
    headway = new Headway(parent.shard(), order.attempt(), 0, false, false);
  }

  Headway headway() {
    return headway;
  }

  void start() {
    node.after(0, this::ship);
    watchBacklog();
  }

  private void watchBacklog() {
    if (stopped) {
      return;
    }
    if (changes.size() > MAX_CHANGES) {
      node.renewTerm(term);
      return;
    }
    if (close && unanswered > 0 && !isRoundShort()) {
      close = false;
      report(false);
    }
    node.after(REST_MILLIS, this::watchBacklog);
  }

  /** The store will not change again. */
  void finish() {
    sealed = true;
    ship();
  }

  /** In place of {@link #start}, for a parent that has missed its growth and does not serve. */
  void sendLate(Runnable onDelivered) {
    afterLateCopy = onDelivered;
    finish();
  }

  void stop() {
    stopped = true;
  }

  private void ship() {
    if (stopped || unanswered > 0) {
      return;
    }
    if (export.isRoundOver()) {
      roundBeganAt = node.now();
      export.beginRound(sealed);
      isLastRound = sealed && export.hasCaughtUp();
    }
    Map<Integer, List<Fact>> facts = export.next();
    boolean last = isLastRound && export.isRoundOver();
    unanswered = 1;
    for (var count : sent.entrySet()) {
      int child = count.getKey();
      long number = count.getValue();
      List<Fact> its = facts.getOrDefault(child, List.of());
      // Even an empty first one has the child take a later term now, and not during the seal.
      if (last || number == 0 || !its.isEmpty()) {
        Descent descent = last ? parent.ofChild(child, order.to(), term) : null;
        count.setValue(number + 1);
        unanswered++;
        Integer lateAmong = afterLateCopy == null ? null : Integer.valueOf(order.from());
        send(new Consignment(child, order.attempt(), term, number, its, descent, lateAmong));
      }
    }
    onStored();
  }

  private void send(Consignment part) {
    node.send(
        part,
        stored -> {
          if (stored) {
            onStored();
          } else if (!stopped) {
            send(part);
          }
        });
  }

  private void onStored() {
    if (--unanswered > 0 || stopped) {
      return;
    }
    boolean caughtUp = export.isRoundOver() && export.hasCaughtUp();
    if (export.isRoundOver()) {
      close = caughtUp && isRoundShort();
    }
    // A seal that fails in the last attempt would end the growth.
    if (caughtUp && order.failures() + 1 < Growth.MAX_FAILURES) {
      choosyUntil = Math.min(choosyUntil, node.now() + CHOOSY_MILLIS);
    }
    stopped = caughtUp && isLastRound;
    report(stopped);
    node.after(restMillis(), stopped && afterLateCopy != null ? afterLateCopy : this::ship);
  }

  private long restMillis() {
    if (sealed) {
      return 0;
    } else if (export.hasCaughtUp()) {
      return export.isRoundOver() ? REST_MILLIS : 0;
    }
    return node.isPressed() && export.isGaining() ? YIELD_MILLIS : 0;
  }

  private boolean isRoundShort() {
    long now = node.now();
    return now - roundBeganAt <= (now < choosyUntil ? CLOSE_MILLIS : CLOSE_ENOUGH_MILLIS);
  }

  private void report(boolean delivered) {
    headway = new Headway(parent.shard(), order.attempt(), export.workflows(), close, delivered);
  }
}
