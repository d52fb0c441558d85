package dev.forkline.coordinator.pools;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.forkline.coordinator.catalog.TokenTable;
import dev.forkline.coordinator.memory.MemoryPlan;
import dev.forkline.coordinator.peers.LinkedFutures;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.coordinator.pools.GatewayMail.Member;
import dev.forkline.coordinator.pools.GatewayMail.Nothing;
import dev.forkline.coordinator.pools.GatewayMail.Order;
import dev.forkline.coordinator.pools.GatewayMail.Probe;
import dev.forkline.coordinator.pools.GatewayMail.Report;
import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.room.MemoryShare;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.OrderUnpacker;
import dev.forkline.core.worker.ReportBounds;
import dev.forkline.core.worker.Uplink;
import dev.forkline.transport.ClusterTokens;
import dev.forkline.transport.Link;
import dev.forkline.transport.Peer;
import dev.forkline.transport.PoolSocket;
import dev.forkline.transport.config.NodeConfig;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The links of the pools' workers that have dialled this node. All that they send is checked here.
 */
final class Gateway implements Link.Handler {
  private static final Logger LOG = LoggerFactory.getLogger(Gateway.class);
  private static final long LARGE_REPORT_MILLIS = 30_000;
  private static final int MAX_LISTED = 100_000;
  private static final Pattern INCARNATION = Pattern.compile("\\p{Graph}{1,200}");

  private final Peers peers;
  private final PoolTrust trust;
  private final ClusterTokens clusterTokens;
  private final GatewaySeats seats;
  private final Supplier<@Nullable String> clusterId;
  private final GatewayRoll roll;
  private final LongSupplier clock;

  /** Apart from that of the cluster's own workers, since a pool may never send what it offers. */
  private final ByteBudget arriving =
      new ByteBudget(MemoryPlan.OF_PROCESS.share(MemoryPlan.Budget.POOL_MESSAGES_IN));

  private final MemoryShare leaving =
      MemoryPlan.OF_PROCESS.share(MemoryPlan.Budget.POOL_MESSAGES_OUT);
  private long leavingBytes;

  private final Map<Link, PoolLink> byLink = new ConcurrentHashMap<>();
  private final Map<WorkerId, PoolLink> byId = new ConcurrentHashMap<>();
  private @Nullable TokenTable judgedBy;
  private volatile boolean stopping;

  Gateway(
      Peers peers,
      PoolTrust trust,
      ClusterTokens tokens,
      GatewaySeats seats,
      Supplier<@Nullable String> clusterId,
      LongSupplier clock) {
    this.clusterId = clusterId;
    this.peers = peers;
    this.trust = trust;
    this.clusterTokens = tokens;
    this.seats = seats;
    this.clock = clock;
    roll = new GatewayRoll(peers, clock);
    peers.listen(GatewayMail.ORDER, (_, order) -> passOn(order));
    peers.answer(
        GatewayMail.LARGE_ORDER,
        order -> {
          passOn(order);
          return completedFuture(new Nothing());
        });
    peers.answer(GatewayMail.PROBE, this::probe);
  }

  /** A node that is cut off from the others must not keep workers from finding one that is not. */
  boolean isOpen() {
    return !stopping && trust.isCurrent();
  }

  void stop() {
    stopping = true;
    check();
  }

  /** Called at every pulse. */
  @SuppressWarnings("ReferenceEquality") // A change makes another table.
  synchronized void check() {
    boolean shed = !isOpen();
    TokenTable tokens = trust.tokens();
    long heldBytes = 0;
    for (PoolLink worker : byId.values()) {
      if (shed) {
        close(worker, "is sent to another coordinator");
      } else if (tokens != judgedBy && !tokens.admits(worker.id)) {
        close(worker, "has lost its token");
      } else if (worker.fallsSilent()) {
        close(worker, "has fallen silent");
      } else {
        heldBytes += worker.heldBytes();
        worker.answerForWorker();
      }
    }
    judgedBy = tokens;
    leaving.add(heldBytes - leavingBytes);
    leavingBytes = heldBytes;
    if (leaving.freeBytes() < 0) {
      byId.values().stream()
          .max(Comparator.comparingLong(PoolLink::heldBytes))
          .ifPresent(worker -> close(worker, "has fallen too far behind"));
    }
    roll.publish(shed);
  }

  /** Has those of its idle workers dial again that {@code choice} names. */
  synchronized void sendAway(UnaryOperator<List<WorkerId>> choice) {
    var idle = byId.values().stream().filter(PoolLink::isIdle).map(worker -> worker.id).toList();
    for (WorkerId id : choice.apply(idle)) {
      PoolLink worker = byId.get(id);
      if (worker != null) {
        close(worker, "is sent to another region");
        roll.publish(true);
      }
    }
  }

  @Override
  public void opened(Link link) {
    Peer peer = link.peer();
    if (!NodeConfig.NAME.matcher(peer.id()).matches()
        || !INCARNATION.matcher(peer.incarnation()).matches()) {
      link.close();
      return;
    }
    PoolId pool = requireNonNull(peer.pool());
    var worker = new PoolLink(link, seats.accountOf(pool), this::report);
    worker.send(new Downlink.Coordinators(0, List.of(), clusterId.get()));
    // For older workers. With another pool's keys, one could test guesses against a stolen log.
    worker.send(new Downlink.DigestKeys(clusterTokens.keysFor("digests of writes in " + pool)));
    byLink.put(link, worker);
    PoolLink replaced = byId.put(worker.id, worker);
    if (replaced != null) {
      replaced.link.close();
    }
  }

  @Override
  public void received(Link link, byte[] bytes) {
    PoolLink worker = requireNonNull(byLink.get(link));
    switch (read(worker, bytes, bytes.length)) {
      case Uplink.Heartbeat beat -> onHeartbeat(worker, beat);
      case Uplink.Report(FromWorker.Ready _), Uplink.Report(FromWorker.ReadLeft _)
          when trust.catalog().format() < Formats.SIXTH ->
          close(worker, "speaks of a staged call, though there is none");
      case Uplink.Report(var report) -> passOn(worker, report);
      case Uplink.Fingerprint told when told.digest().length() <= 64 ->
          peers
              .holdersOfCall(told.original().shard(), told.original().term())
              .forEach(to -> peers.send(to, GatewayMail.REPORT, new Report(worker.id, told)));
      case null, default -> {}
    }
  }

  @Override
  public void heard(Link link) {
    PoolLink worker = byLink.get(link);
    if (worker != null) {
      worker.onBytes();
    }
  }

  @Override
  public ByteBudget room(Link link) {
    requireNonNull(byLink.get(link)).offers.incrementAndGet();
    return arriving;
  }

  @Override
  public void received(Link link, byte[] bytes, ByteBudget.Reservation portion) {
    PoolLink worker = requireNonNull(byLink.get(link));
    worker.offers.decrementAndGet();
    Uplink report = read(worker, bytes, ByteBudget.SMALL_BYTES);
    if (report instanceof Uplink.Report(var message)) {
      var large = new Report(worker.id, report);
      LinkedFutures.all(
              addresseesOf(message).stream()
                  .map(to -> peers.ask(to, GatewayMail.LARGE_REPORT, large, LARGE_REPORT_MILLIS))
                  .toList())
          .whenComplete(
              (_, _) -> {
                worker.onPassedOn(message);
                portion.close();
              });
    } else {
      portion.close();
    }
  }

  @Override
  public void closed(Link link) {
    PoolLink worker = byLink.remove(link);
    if (worker != null) {
      close(worker, "has closed its link");
    }
  }

  /** Null if the message has cost the worker its link. */
  private @Nullable Uplink read(PoolLink worker, byte[] bytes, int countedBytes) {
    if (!trust.believes(worker.id)) {
      close(worker, "may have lost its token");
      return null;
    }
    if (!worker.account.hear(countedBytes)) {
      close(worker, "says far more than it was asked");
      return null;
    }
    try {
      Uplink message =
          requireNonNull(
              bytes.length > PoolSocket.MAX_PLAIN_BYTES
                  ? Codec.decodeWithin(MAX_LISTED, bytes, Uplink.class)
                  : Codec.decodeUntrusted(bytes, Uplink.class));
      if (message instanceof Uplink.Report(var report) && !worker.account.hearListed(report)) {
        close(worker, "lists far more reads than it was given");
        return null;
      }
      return message instanceof Uplink.Report(var report)
          ? new Uplink.Report(ReportBounds.apply(report)).inFormat(trust.catalog().format())
          : message;
    } catch (RuntimeException e) {
      // The exception may quote the worker, which must not write this node's log.
      close(worker, "has sent a malformed message");
      return null;
    }
  }

  private void onHeartbeat(PoolLink worker, Uplink.Heartbeat beat) {
    Member news = worker.onHeartbeat(beat, trust.catalog().format(), clock.getAsLong());
    if (news != null) {
      synchronized (roll) {
        if (worker.equals(byId.get(worker.id))) {
          roll.put(news);
        }
      }
    }
  }

  private void close(PoolLink worker, String why) {
    synchronized (roll) {
      if (byId.remove(worker.id, worker)) {
        roll.remove(worker.id);
        LOG.info("Worker {} of pool {} {}", worker.id.name(), worker.id.pool(), why);
      }
    }
    worker.link.close();
  }

  private void passOn(PoolLink worker, FromWorker report) {
    report(worker.id, report);
    worker.onPassedOn(report);
  }

  private void report(WorkerId worker, FromWorker report) {
    for (String to : addresseesOf(report)) {
      peers.send(to, GatewayMail.REPORT, new Report(worker, new Uplink.Report(report)));
    }
  }

  private List<String> addresseesOf(FromWorker report) {
    long oldest = Long.MAX_VALUE;
    for (CallId call : report.subjects()) {
      oldest = Math.min(oldest, call.term());
    }
    return peers.holdersOfCall(report.shard(), oldest);
  }

  private void passOn(Order order) {
    PoolLink worker = byId.get(order.worker());
    if (worker == null) {
      return;
    }
    if (!trust.believes(worker.id)) {
      close(worker, "may have lost its token");
    } else if (order.message() instanceof Downlink.Packed packed) {
      long holds = order.holds();
      ToWorker unpacked = OrderUnpacker.unpackAlone(packed);
      // A later leader may have answered a cancel, of which the sender can no longer tell.
      CallId write = unpacked instanceof ToWorker.Release it ? it.call().id() : null;
      worker.order(
          unpacked,
          () ->
              trust.believes(worker.id)
                  && trust.holdsMark() == holds
                  && (write == null || !peers.hasLedSince(write.shard(), write.term())));
    } else {
      worker.send(order.message());
    }
  }

  private CompletableFuture<Nothing> probe(Probe probe) {
    PoolLink worker = byId.get(probe.worker());
    return worker == null
        ? failedFuture(new UnavailableException("The worker has no link."))
        : worker.probe();
  }
}
