package dev.forkline.coordinator.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.coordinator.admission.AdmissionController;
import dev.forkline.coordinator.admission.Load;
import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.metadata.MetadataCopy;
import dev.forkline.coordinator.peers.PeerTopic;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.coordinator.process.Halt;
import dev.forkline.coordinator.process.Headroom;
import dev.forkline.coordinator.process.Threads;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads this node's vitals, swaps them with its peers, and keeps the verdict. */
public final class HealthMonitor implements AutoCloseable {
  private static final long TELL_EVERY_MILLIS = 400;
  private static final long CHECK_EVERY_MILLIS = 200;
  private static final long SUSPECT_DELAY_MILLIS = 50;

  /**
   * A new leader loads its workflows and adopts their calls, perhaps with code not yet compiled.
   */
  private static final long WARMING_MILLIS = 3_000;

  /** A node's first lease dates from before the election that it waited for, and may lapse. */
  private static final long FIRST_LEASE_MILLIS = 5_000;

  /**
   * The last verdict.
   *
   * @param ailment null unless the node is sick
   * @param fit whether it may be given more to lead
   */
  @Since(Formats.SECOND)
  public record Finding(Vitals vitals, @Nullable Ailment ailment, boolean fit) {}

  private static final Logger LOG = LoggerFactory.getLogger(HealthMonitor.class);
  private static final PeerTopic<Vitals> VITALS = new PeerTopic<>("vitals", Vitals.class);

  private final Peers peers;
  private final MetadataCopy metadata;
  private final AdmissionController admission;
  private final ScheduledExecutorService thread = Threads.pool("health", 1);
  private final CpuTimer cpu = new CpuTimer(this::isSuspect);
  private final Headroom headroom = new Headroom();
  private final HealthVerdict illness = new HealthVerdict(ClusterClock.monotonicMillis());
  private final LastingDelay lastingDelay = new LastingDelay();
  private final DiskSpeeds disks = new DiskSpeeds();
  private final StandingReadings cpuWaits = new StandingReadings();
  private final LeaseLapse lapse = new LeaseLapse();
  private final Map<String, Vitals> others = new ConcurrentHashMap<>();
  private volatile Shedding shedding = Shedding.NONE;
  private volatile Load load = Load.NONE;
  private volatile boolean cold;
  private volatile boolean excusesDelay;
  private long shardsLed;
  private long warmAt = Long.MIN_VALUE;
  private long leaseExpectedAt = Long.MAX_VALUE;
  private @Nullable Ailment logged;
  private volatile Finding finding =
      new Finding(new Vitals(0, 0, 0, true, 0, 0, false, false, false, false, false), null, true);

  public HealthMonitor(Peers peers, MetadataCopy metadata, AdmissionController admission) {
    this.peers = peers;
    this.metadata = metadata;
    this.admission = admission;
    peers.listen(VITALS, this::hear);
  }

  private void hear(String peer, Vitals vitals) {
    long now = ClusterClock.monotonicMillis();
    disks.syncs.read(peer, vitals.syncMillis(), now);
    cpuWaits.read(peer, vitals.cpuWaitMillis(), now);
    others.put(peer, vitals.withWaits(disks.syncs.millis(peer), cpuWaits.millis(peer)));
  }

  public DiskSpeeds disks() {
    return disks;
  }

  /**
   * Begins to take readings and to tell them, on a thread of its own. A starved node's pulses all
   * but stop, and its peers would compare themselves with what it was before.
   *
   * @param deaf whether only other coordinators hear workers
   */
  public void start(LongSupplier syncMillis, BooleanSupplier deaf) {
    cpu.schedule();
    Runnable check = () -> check(syncMillis.getAsLong(), deaf.getAsBoolean());
    thread.scheduleWithFixedDelay(
        Halt.onFailure("the health check", check), 0, CHECK_EVERY_MILLIS, MILLISECONDS);
    thread.scheduleWithFixedDelay(
        Halt.onFailure("the health check", this::tell), 0, TELL_EVERY_MILLIS, MILLISECONDS);
  }

  /** Takes the node's load, and whether its code is still being compiled. */
  public void take(Load next, boolean isCold) {
    cold = isCold;
    load = next;
  }

  /**
   * Whether a delay is about to pass, or be cured by giving shards away, so that nobody need be
   * refused.
   */
  public boolean excusesDelay() {
    return excusesDelay;
  }

  private void check(long syncMillis, boolean deaf) {
    Load last = load;
    List<String> live = peers.live();
    others.keySet().retainAll(live);
    cpuWaits.retain(live);
    disks.syncs.retain(live);
    disks.syncs.read(peers.self(), syncMillis, ClusterClock.monotonicMillis());
    Collection<Vitals> known = List.copyOf(others.values());
    var own =
        new Vitals(
            syncMillis,
            cpu.waitMillis(),
            last.delayMillis(),
            last.isLight(),
            (3 * finding.vitals().busyShare() + headroom.busyShare()) / 4,
            cpu.machineShare(),
            last.lacksDisk(),
            last.lacksRoomForTheBiggest(),
            admission.isStrained(),
            admission.refusing() != null,
            metadata.isCurrent());
    var diagnosis = new Diagnosis(own, known);
    long now = ClusterClock.monotonicMillis();
    boolean warming = hasJustGainedAShard(now);
    Ailment seen = diagnosis.curable(illness.isUnproven(), shardsLed, cold);
    boolean behind = seen == Ailment.BEHIND;
    Ailment found = lastingDelay.isProven(behind, shardsLed, now) || !behind ? seen : null;
    illness.read(found, now);
    if (own.leased()) {
      leaseExpectedAt = Math.min(leaseExpectedAt, now + FIRST_LEASE_MILLIS);
    }
    Ailment ailment = illness.ailment();
    if (lapse.isOwnFault(own, known, now) && now >= leaseExpectedAt && isOneOfSeveral()) {
      ailment = Ailment.NO_LEASE;
    } else if (deaf) {
      ailment = Ailment.NO_WORKERS;
    }
    // One shard may be enough, and the verdict takes a second to follow the readings.
    Shedding wanted = ailment == null ? Shedding.NONE : ailment.shedding();
    shedding = wanted == Shedding.SOME && found == null ? Shedding.NONE : wanted;
    // A trial is a luxury that a cluster which refuses work cannot afford.
    boolean excused = known.stream().anyMatch(Vitals::refusing);
    conclude(new Finding(own, ailment, ailment == null && (excused || !illness.isUnproven())));
    excusesDelay = behind || illness.isSettingIn() || (warming && diagnosis.anyHasRoom());
  }

  private void tell() {
    peers.broadcast(VITALS, finding.vitals());
  }

  public Finding finding() {
    return finding;
  }

  public Shedding shedding() {
    return shedding;
  }

  /** Of its cores, as this node or a peer last read it; 0 if that is not known. */
  public double busyShareOf(String node) {
    Vitals vitals = node.equals(peers.self()) ? finding.vitals() : others.get(node);
    return vitals == null ? 0 : vitals.busyShare();
  }

  /** Whether a peer last said that it could take more work. */
  public boolean hasRoom(String peer) {
    Vitals vitals = others.get(peer);
    return vitals != null && vitals.hasRoom();
  }

  @Override
  public void close() {
    thread.close();
    cpu.close();
  }

  private boolean isSuspect() {
    return !finding.fit() || load.delayMillis() >= SUSPECT_DELAY_MILLIS;
  }

  private boolean hasJustGainedAShard(long now) {
    Topology topology = metadata.topology();
    long before = shardsLed;
    shardsLed =
        topology == null
            ? 0
            : IntStream.range(0, topology.shards())
                .filter(shard -> peers.self().equals(peers.leader(shard)))
                .count();
    warmAt = shardsLed > before ? now + WARMING_MILLIS : warmAt;
    return now < warmAt;
  }

  private boolean isOneOfSeveral() {
    Topology topology = metadata.requireTopology();
    return topology.coordinators().size() > 1 && topology.coordinators().containsKey(peers.self());
  }

  private void conclude(Finding next) {
    finding = next;
    Ailment ailment = next.ailment();
    if (ailment != null && ailment != logged) {
      logged = ailment;
      LOG.warn(
          "Coordinator {} is sick, and gives shards away. {} A sync takes {} ms, a core comes after {} ms, and work waits {} ms.",
          peers.self(),
          ailment.words(),
          next.vitals().syncMillis(),
          next.vitals().cpuWaitMillis(),
          next.vitals().delayMillis());
    } else if (next.fit() && logged != null) {
      logged = null;
      LOG.info("Coordinator {} is well again, and takes its shards back", peers.self());
    }
  }
}
