package dev.forkline.coordinator.peers;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.coordinator.placement.LeadRank;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.growth.Growth;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.transport.Link;
import dev.forkline.transport.Network;
import dev.forkline.transport.NodeRole;
import dev.forkline.transport.Peer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The links from this coordinator to the others, and what their beats say. */
public final class Mesh implements Peers, Link.Handler {
  public static final long BEAT_MILLIS = 200;

  private static final Logger LOG = LoggerFactory.getLogger(Mesh.class);

  private final Contact self;
  private final Peer process;
  private final Dialling dialling;
  private final ClusterClock clock;
  private final Handlers handlers = new Handlers();
  private final Directory directory = new Directory();
  private final ReplacedTries replaced = new ReplacedTries();
  private final Map<Link, Conversation> conversations = new ConcurrentHashMap<>();
  private final Map<String, Neighbour> neighbours = new ConcurrentHashMap<>();
  private final UnknownPeers strangers;
  private final Map<Integer, Long> leads = new ConcurrentHashMap<>();
  private final Detours detours = new Detours(this::direct, this);
  private long beats;
  private volatile @Nullable String clusterOnDisk;
  private volatile BiConsumer<Peer, Map<Integer, Long>> claimWatcher = (_, _) -> {};
  private volatile @Nullable Topology topology;
  private volatile boolean fit;
  private volatile @Nullable Growth growth;
  private volatile Set<String> members = Set.of();
  private volatile List<String> holders = List.of();

  public Mesh(Contact self, Network network, ClusterClock clock) {
    this.self = self;
    process = new Peer(self.id(), NodeRole.COORDINATOR, self.zone(), network.self().incarnation());
    this.dialling = new Dialling(self, network, this);
    this.clock = clock;
    strangers = new UnknownPeers(self);
  }

  /** Keeps exactly these addresses dialled. */
  public void dial(Set<String> addresses) {
    dialling.keep(addresses);
  }

  /** The coordinator that last answered at a dialled address, which may be this one; or null. */
  public @Nullable String answeringAt(String address) {
    return dialling.answeringAt(address);
  }

  /** From now on, ignores coordinators of any other cluster. */
  public void belongTo(String clusterId) {
    strangers.belongTo(clusterId);
  }

  /** The same, once this node's disk says so. Only then do its beats name the cluster. */
  public void swearTo(String clusterId) {
    belongTo(clusterId);
    clusterOnDisk = clusterId;
  }

  /** The cluster that this node was told it belongs to. */
  public @Nullable String cluster() {
    return strangers.cluster();
  }

  /** Whether it belongs to one, or any coordinator has named one since this node's start. */
  public boolean hasHeardOfACluster() {
    return strangers.hasHeardOfACluster();
  }

  /** One from each live coordinator that names its cluster. */
  public List<Offer> offers() {
    return liveBeats()
        .filter(beat -> beat.cluster() != null)
        .map(
            beat ->
                new Offer(
                    requireNonNull(beat.cluster()),
                    // A node agrees on the time only once the metadata leader has answered it.
                    beat.clock().agreed() || beat.leads().containsKey(Topology.METADATA)))
        .toList();
  }

  /** Whether a coordinator at other addresses has this node's id. */
  public boolean hasNamesake() {
    return strangers.hasNamesake();
  }

  /** Tells the others that this node lives, and whether it is ready. */
  public void beat(boolean ready) {
    fit = ready;
    announce();
    claimWatcher.accept(process, Map.copyOf(leads));
  }

  /** Looks for a way round each broken link. */
  public void findDetours() {
    detours.search(
        members.stream().filter(id -> !id.equals(self())).toList(),
        () -> Codec.encode(nextBeat().in(clusterFormat())));
  }

  /** Tells all that this node leads a group. */
  public void claim(int group, long term) {
    leads.put(group, term);
    claimsChanged();
  }

  public void disclaim(int group) {
    leads.remove(group);
    claimsChanged();
  }

  /**
   * Sets who is given each beat's claims, this node's too, with the process that made them. It must
   * not block.
   */
  public void watchClaims(BiConsumer<Peer, Map<Integer, Long>> watcher) {
    claimWatcher = watcher;
  }

  /** Called at every pulse. */
  public void findSilent() {
    detours.closeThoseOver();
    neighbours.forEach(
        (id, neighbour) -> {
          if (neighbour.fallsSilent()) {
            LOG.warn("Coordinator {} has fallen silent: it is paused, cut off or dead", id);
            lost(id, neighbour);
            neighbour.abandonQuestions();
          }
          neighbour.dropSilentLinks().forEach(Conversation::abandon);
        });
  }

  /** For how many pulses each coordinator has sent no beat, of those with at least so many. */
  public Map<String, Integer> quietPulses(int least) {
    var quiet = new HashMap<String, Integer>();
    neighbours.forEach((id, neighbour) -> quiet.put(id, neighbour.silentPulses()));
    quiet.values().removeIf(pulses -> pulses < least);
    return quiet;
  }

  /** Takes the cluster's members, so that this node can tell when it has lost most of them. */
  public void countOn(Topology topology) {
    this.topology = topology;
    members = topology.coordinators().keySet();
    holders = holdersIn(topology);
    growth = topology.growth();
    strangers.expect(topology.coordinators());
  }

  /** By the last topology that it was told to count on. */
  public LeadRank leadRank(String id) {
    Topology known = topology;
    return known == null ? LeadRank.PREFERRED : known.leadRank(id);
  }

  /** The coordinators that replicas belong on. One that was replaced stays listed, and is not. */
  public static List<String> holdersIn(Topology topology) {
    return topology.groups().values().stream()
        .flatMap(group -> group.members().stream())
        .distinct()
        .toList();
  }

  /** A region may have most of the machines, and yet a minority of each group. */
  private boolean hasLostMajority() {
    List<String> silent = silentHolders();
    return 2 * silent.size() > holders.size()
        && !requireNonNull(topology).hasMetadataQuorum(id -> !silent.contains(id));
  }

  private List<String> silentHolders() {
    return holders.stream()
        .filter(id -> Stream.ofNullable(neighbours.get(id)).anyMatch(n -> n.beat() == null))
        .toList();
  }

  /** The live coordinators, as they describe themselves. */
  public List<Contact> contacts() {
    return contactsOf(liveBeats());
  }

  /**
   * Those whose addresses may replace the ones in {@code known}. With no topology to tell, only a
   * coordinator that has its cluster's data is believed.
   */
  public List<Contact> contacts(@Nullable Topology known) {
    return contactsOf(
        liveBeats()
            .filter(
                beat ->
                    known == null
                        ? beat.cluster() != null
                        : !UnknownPeers.displaces(beat, known.coordinators())));
  }

  private Stream<Frame.Beat> liveBeats() {
    return neighbours.values().stream().map(Neighbour::beat).filter(Objects::nonNull);
  }

  private List<Contact> contactsOf(Stream<Frame.Beat> others) {
    return Stream.concat(Stream.of(self), others.map(Frame.Beat::contact))
        .sorted(Comparator.comparing(Contact::id))
        .toList();
  }

  /** Whether another coordinator has been ready for this long without a break. */
  public boolean hasBeenFit(String id, long millis) {
    Neighbour neighbour = neighbours.get(id);
    return neighbour != null && neighbour.hasBeenFit(millis);
  }

  /** False for a coordinator to which this one has no link. */
  public boolean isKnownToRead(String id, int format) {
    Conversation conversation = conversation(id);
    return id.equals(self())
        || (conversation != null && conversation.link().peer().format() >= format);
  }

  @Override
  public String self() {
    return self.id();
  }

  @Override
  public List<String> live() {
    return contacts().stream().map(Contact::id).toList();
  }

  @Override
  public @Nullable String leader(int group) {
    Directory.Claim claim = directory.leader(group);
    return claim == null ? null : claim.leader();
  }

  @Override
  public boolean hasLedSince(int group, long term) {
    Directory.Claim claim = directory.leader(group);
    return claim != null && claim.term() > term;
  }

  @Override
  public List<String> holdersOfCall(int shard, long term) {
    Growth grown = growth;
    Directory.Claim claim = directory.leader(shard);
    if (grown == null || shard < 0 || (claim != null && claim.term() <= term)) {
      return claim == null ? List.of() : List.of(claim.leader());
    }
    // Its term is over, maybe by a growth. Every count is a multiple of the first.
    return IntStream.iterate(shard, heir -> heir < grown.to(), heir -> heir + grown.first())
        .mapToObj(this::leader)
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  @Override
  public <T> void listen(PeerTopic<T> topic, BiConsumer<String, T> handler) {
    handlers.add(topic, handler);
  }

  @Override
  public <T> void send(String coordinator, PeerTopic<T> topic, T message) {
    Conversation conversation = conversation(coordinator);
    if (coordinator.equals(self())) {
      handlers.hear(topic.name(), coordinator, _ -> message);
    } else if (conversation != null) {
      conversation.send(new Frame.Message(topic.name(), conversation.body(message)));
    }
  }

  @Override
  public <T> void broadcast(PeerTopic<T> topic, T message) {
    var byFormat = new HashMap<Integer, byte[]>();
    for (Neighbour neighbour : neighbours.values()) {
      Conversation conversation = neighbour.conversation();
      if (conversation != null) {
        Link link = conversation.link();
        byte[] frame =
            byFormat.computeIfAbsent(
                link.format(),
                _ -> link.encode(new Frame.Message(topic.name(), conversation.body(message))));
        LargeFrames.send(link, frame);
      }
    }
  }

  @Override
  public <Q, A> void answer(
      PeerQuestion<Q, A> question, Function<Q, CompletableFuture<A>> handler) {
    handlers.add(question, handler);
  }

  @Override
  public <Q, A> CompletableFuture<A> ask(
      String coordinator, PeerQuestion<Q, A> question, Q content, long timeoutMillis) {
    return LinkedFutures.expire(
        ask(coordinator, question, content, null),
        timeoutMillis,
        () -> "Coordinator " + coordinator + " does not answer.");
  }

  private <Q, A> CompletableFuture<A> ask(
      String coordinator, PeerQuestion<Q, A> question, Q content, @Nullable Tries tries) {
    if (coordinator.equals(self())) {
      CompletableFuture<?> own = handlers.answer(question.name(), _ -> content);
      CompletableFuture<A> answer =
          (tries == null ? own : tries.ofThisNode(own)).thenApply(question.answer()::cast);
      LinkedFutures.within(answer, own);
      return answer;
    }
    Conversation conversation = conversation(coordinator);
    return conversation == null
        ? failedFuture(new UnavailableException("Coordinator " + coordinator + " is out of reach."))
        : conversation.ask(question, content, tries);
  }

  @Override
  public <Q, A> CompletableFuture<A> askLeader(
      int group,
      PeerQuestion<Q, A> question,
      Supplier<Q> content,
      long waitMillis,
      long patienceMillis) {
    return callLeader(group, leader -> ask(leader, question, content.get(), null), patienceMillis)
        .start(waitMillis);
  }

  @Override
  public <Q, A> CompletableFuture<A> askLeaderToChange(
      int group, PeerQuestion<Q, A> question, Q content, Tries tries, long patienceMillis) {
    return callLeader(group, leader -> ask(leader, question, content, tries), patienceMillis)
        .start(0);
  }

  private <A> LeaderCall<A> callLeader(
      int group, Function<String, CompletableFuture<A>> ask, long patienceMillis) {
    return new LeaderCall<>(
        directory,
        group,
        () -> group != Topology.METADATA && hasLostMajority(),
        this::silentHolders,
        ask,
        patienceMillis);
  }

  @Override
  public <Q, A> CompletableFuture<Map<String, A>> askAll(
      PeerQuestion<Q, A> question, Q content, long timeoutMillis) {
    var answers = new ConcurrentHashMap<String, A>();
    return CompletableFuture.allOf(
            live().stream()
                .map(
                    id ->
                        ask(id, question, content, timeoutMillis)
                            .thenAccept(a -> answers.put(id, a)))
                .toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> new TreeMap<>(answers));
  }

  @Override
  public void opened(Link link) {
    conversations.put(link, new Conversation(link));
    send(nextBeat(), link);
  }

  @Override
  public void received(Link link, byte[] message) {
    Conversation conversation = conversations.get(link);
    if (conversation == null) {
      return; // A detour that has just been closed.
    }
    conversation.heard();
    String from = link.peer().id();
    Frame frame = Codec.decode(message, Frame.class);
    if (frame instanceof Frame.Beat beat) {
      judge(conversation, beat);
    }
    if (strangers.includes(link)) {
      return;
    }
    switch (frame) {
      case Frame.Beat beat -> heard(conversation, beat);
      case Frame.Message(var topic, var body) ->
          handlers.hear(topic, from, type -> Codec.decode(body, type));
      case Frame.Ask ask when replaced.isLate(link.peer(), ask) -> {}
      case Frame.Ask(long id, var question, var body, var number, _) ->
          conversation.answer(
              id, number != null, handlers.answer(question, type -> Codec.decode(body, type)));
      case Frame.Answer(long id, var body) -> conversation.answered(id, body);
      case Frame.Failure(long id, var reason) -> conversation.failed(id, reason);
      case Frame.GiveUp(long id) -> conversation.gaveUp(id);
      case Frame.PassOn request -> detours.passOn(link.peer(), request);
      case Frame.PassedOn passed -> detours.receive(from, passed);
    }
  }

  @Override
  public ByteBudget room(Link link) {
    return LargeFrames.ARRIVING;
  }

  @Override
  public void closed(Link link) {
    Conversation conversation = requireNonNull(conversations.remove(link));
    strangers.closed(link);
    drop(conversation);
    conversation.closed();
  }

  private void judge(Conversation conversation, Frame.Beat beat) {
    Link link = conversation.link();
    Neighbour neighbour = neighbours.get(link.peer().id());
    strangers.judge(link, beat, neighbour == null ? null : neighbour.rivalOf(link.peer()));
    if (strangers.includes(link)) {
      drop(conversation);
    }
  }

  private void drop(Conversation conversation) {
    String id = conversation.link().peer().id();
    Neighbour neighbour = neighbours.get(id);
    if (neighbour != null) {
      neighbour.closed(conversation);
      if (neighbour.beat() == null) {
        lost(id, neighbour);
      }
    }
  }

  private void heard(Conversation conversation, Frame.Beat beat) {
    String id = conversation.link().peer().id();
    Neighbour neighbour = neighbours.computeIfAbsent(id, _ -> new Neighbour());
    neighbour.heard(conversation, beat);
    clock.heard(id, beat.clock());
    if (beat.metadataLeader() != null && leader(Topology.METADATA) == null) {
      dialling.add(beat.metadataLeader());
    }
    directory.update(id, neighbour::leads);
    claimWatcher.accept(conversation.link().peer(), beat.leads());
  }

  private void lost(String id, Neighbour neighbour) {
    clock.forget(id);
    directory.update(id, neighbour::leads);
  }

  private void claimsChanged() {
    announce();
    directory.update(self(), () -> Map.copyOf(leads));
  }

  private void announce() {
    Frame.Beat beat = nextBeat();
    conversations.keySet().forEach(link -> send(beat, link));
  }

  /**
   * A newcomer does not know the cluster's format, and must not be placed before it has told its
   * region. So it goes by what the peer reads, which only a detour cannot say.
   */
  private void send(Frame.Beat beat, Link link) {
    link.send(
        link.encode(beat.in(link instanceof Detour ? clusterFormat() : link.peer().format())));
  }

  private int clusterFormat() {
    return conversations.keySet().stream()
        .mapToInt(Link::format)
        .max()
        .orElse(Formats.OLDEST_LINKED);
  }

  private synchronized Frame.Beat nextBeat() {
    return new Frame.Beat(
        self, clusterOnDisk, ++beats, clock.read(), Map.copyOf(leads), metadataLeader(), fit);
  }

  private @Nullable String metadataLeader() {
    String id = leader(Topology.METADATA);
    Neighbour neighbour = id == null ? null : neighbours.get(id);
    Frame.Beat beat = neighbour == null ? null : neighbour.beat();
    return beat == null ? null : beat.contact().linkAddress();
  }

  private @Nullable Conversation direct(String coordinator) {
    Neighbour neighbour = neighbours.get(coordinator);
    return neighbour == null ? null : neighbour.direct();
  }

  private @Nullable Conversation conversation(String coordinator) {
    Neighbour neighbour = neighbours.get(coordinator);
    return neighbour == null ? null : neighbour.conversation();
  }
}
