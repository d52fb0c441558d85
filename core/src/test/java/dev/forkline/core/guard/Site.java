package dev.forkline.core.guard;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.port.Catalog;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.Priority;
import dev.forkline.core.state.Program;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.Tool;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Guards on several nodes and one tool, in virtual time. Calls are counted at the tool. */
final class Site implements Catalog, LeaseProtocol.Cluster {
  static final int SHARDS = 24;
  static final int KEEPERS_SHARD = new ToolId("default", "logs").shard(SHARDS);
  private static final Outcome ANSWER = new Outcome.Succeeded(Json.NULL, null);

  private record Task(long at, long number, Runnable action) {}

  /** One call, as the tool saw it. */
  final class Call {
    final int shard;
    final String subject;
    final long askedAt = now;
    Priority priority = Priority.NORMAL;
    long sentAt = -1;
    CallGate.@Nullable Permit permit;

    Call(int shard, String subject) {
      this.shard = shard;
      this.subject = subject;
    }

    long waited() {
      return (sentAt < 0 ? now : sentAt) - askedAt;
    }
  }

  final class Node {
    final String id;
    final Guard guard = new Guard(Site.this, random.nextLong(), this::nudge);
    private final LeaseProtocol leaseProtocol = new LeaseProtocol(guard, Site.this);
    private long wakeAt = Long.MAX_VALUE;
    boolean up = true;

    /** If set, mail that comes while it is not up waits here, as in a socket. */
    @Nullable List<Runnable> unread;

    Node(String id) {
      this.id = id;
    }

    private void nudge() {
      wakeBy(now);
    }

    private void wakeBy(long at) {
      if (at < wakeAt) {
        wakeAt = at;
        after(at - now, () -> wake(at));
      }
    }

    private void wake(long at) {
      if (at == wakeAt) {
        wakeAt = Long.MAX_VALUE;
        if (up) {
          leaseProtocol.send(now).forEach((to, mail) -> carry(id, to, mail));
          wakeBy(Math.max(now + 1, leaseProtocol.dueAt()));
        }
      }
    }
  }

  /** One term of a shard's log, which commits only while that term lasts. */
  private final class Log implements SeatLog {
    private final int shard;
    private final long term;

    Log(int shard, long term) {
      this.shard = shard;
      this.term = term;
    }

    @Override
    public Map<String, Long> refills(ToolId id) {
      return refills.getOrDefault(id, Map.of());
    }

    @Override
    public void afterRound(Runnable then) {
      after(
          commitMillis,
          () -> {
            if (terms[shard] == term && leaders.containsKey(shard)) {
              then.run();
            }
          });
    }

    @Override
    public void record(ToolId id, Map<String, Long> fullAt, Runnable then) {
      afterRound(
          () -> {
            refills.put(id, fullAt);
            then.run();
          });
    }
  }

  final Random random;
  final List<Node> nodes = new ArrayList<>();
  final List<Call> sent = new ArrayList<>();
  final Set<Call> open = new LinkedHashSet<>();
  Guessing guessing = Guessing.DEFAULT;
  long now = 1_000_000;
  long deadlineMillis = Long.MAX_VALUE;
  boolean writesWithADeadline;
  boolean deleted;
  int mostOpen;
  int refused;
  int letters;
  int format = Formats.NEWEST;
  Outcome refusal = new Outcome.NotApplied("429", 0, true);
  long refusalMillis = 1;
  Map<String, Integer> serverLimits = Map.of();

  /** Shards take turns at calling for so many namespaces, which all have the tool. */
  int namespaces = 1;

  /** Whether all namespaces but the first call another path. */
  boolean ownPaths;

  /** That of the call whose latency is asked for. */
  int sendingShard;

  /** If set, every node takes this one for the leader of the keeper's shard. */
  @Nullable Node believedKeeper;

  Consumer<Mail> onMail = _ -> {};
  long commitMillis = 2;
  double loss;
  int mostDelayMillis = 1;

  /** How long a call takes, given how many are open; negative for the refusal. */
  IntToLongFunction latency = _ -> 100;

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::at).thenComparingLong(Task::number));
  private final Set<Call> queued = new LinkedHashSet<>();
  private final Map<Integer, Node> leaders = new HashMap<>();
  private final Map<ToolId, Map<String, Long>> refills = new HashMap<>();
  private final long[] terms = new long[SHARDS];
  private final Random serversLuck;
  private final Tool otherPath =
      Tool.of(
          Json.parse(
              "{\"kind\":\"tool\",\"name\":\"logs\",\"effect\":\"read\",\"url\":\"http://127.0.0.1/b\"}"));
  Tool tool;
  private long numbers;

  /** {@code limits} are more fields of the tool's document, in JSON. */
  Site(int coordinators, String limits, long seed) {
    random = new Random(seed);
    serversLuck = new Random(~seed);
    tool = tool(limits);
    for (int i = 0; i < coordinators; i++) {
      nodes.add(new Node("c" + i));
    }
    for (int shard = 0; shard < SHARDS; shard++) {
      elect(shard, nodes.get(shard % coordinators), true);
    }
  }

  private static Tool tool(String limits) {
    return Tool.of(
        Json.parse(
            "{\"kind\":\"tool\",\"name\":\"logs\",\"effect\":\"read\",\"url\":\"http://127.0.0.1/\""
                + (limits.isEmpty() ? "" : "," + limits.replace('\'', '"'))
                + "}"));
  }

  void redefine(String limits) {
    tool = tool(limits);
  }

  void after(long millis, Runnable action) {
    tasks.add(new Task(now + Math.max(0, millis), numbers++, action));
  }

  void run(long millis) {
    long end = now + millis;
    while (!tasks.isEmpty() && tasks.peek().at() <= end) {
      Task task = tasks.remove();
      now = task.at();
      task.action().run();
    }
    now = end;
  }

  /** Runs for a while, with something happening at random so many times a second. */
  void run(long millis, double perSecond, Runnable arrival) {
    for (double at = 0; at < millis; at += random.nextExponential() * 1_000 / perSecond) {
      after((long) at, arrival);
    }
    run(millis);
  }

  private void carry(String from, String to, Mail mail) {
    letters++;
    onMail.accept(mail);
    Mail copy = letters < 50 ? Codec.decode(Codec.encode(mail), Mail.class) : mail;
    Random luck = mail.reports().isEmpty() && mail.grants().isEmpty() ? serversLuck : random;
    if (luck.nextDouble() >= loss) {
      after(
          1 + luck.nextInt(mostDelayMillis),
          () -> {
            for (Node node : nodes) {
              if (node.up && node.id.equals(to)) {
                node.leaseProtocol.receive(from, copy, now);
                node.nudge();
              } else if (node.unread != null && node.id.equals(to)) {
                node.unread.add(() -> node.leaseProtocol.receive(from, copy, now));
              }
            }
          });
    }
  }

  /** The shard's leader stops leading. One that is down cannot say so. */
  void depose(int shard) {
    Node old = leaders.get(shard);
    leaders.remove(shard);
    for (Set<Call> calls : List.of(queued, open)) {
      for (Call call : List.copyOf(calls)) {
        CallGate.Permit permit = call.permit;
        if (call.shard == shard && permit != null) {
          call.permit = null;
          if (old != null && old.up) {
            permit.end(call.sentAt < 0 ? new Outcome.NotSent() : null, 0, now);
          }
        }
      }
    }
    if (old != null && old.up) {
      old.guard.resigned(shard, now);
    }
  }

  /** {@code adopts} is false if the workers cannot tell the new leader what is open. */
  void elect(int shard, Node node, boolean adopts) {
    depose(shard);
    leaders.put(shard, node);
    node.guard.seated(shard, ++terms[shard], new Log(shard, terms[shard]), now);
    for (Call call : open) {
      if (call.shard == shard) {
        CallGate.Permit permit = node.guard.adopted(target(call), now);
        if (adopts) {
          call.permit = permit;
        } else {
          after(Quota.of(tool).overAt(now) - now, () -> permit.end(new Outcome.NotSent(), 0, now));
        }
      }
    }
    node.guard.tookOver(shard, now);
    queued.stream().filter(call -> call.shard == shard).toList().forEach(this::ask);
  }

  /** Kills a node. A second later the others lead its shards, and later it starts again. */
  void kill(Node node, boolean adopts) {
    node.up = false;
    for (int i = 0; i < SHARDS; i++) {
      int shard = i;
      if (node.equals(leaders.get(shard))) {
        depose(shard);
        after(1_000, () -> elect(shard, anyNode(), adopts));
      }
    }
    after(5_000, () -> nodes.set(nodes.indexOf(node), new Node(node.id)));
  }

  /** Stands still, and so does not notice if it is deposed. */
  void pause(Node node, long millis) {
    node.up = false;
    after(
        millis,
        () -> {
          node.up = true;
          node.nudge();
        });
  }

  /** As {@link #pause}, but it reads the mail of that time as it wakes. */
  void pauseKeepingMail(Node node, long millis) {
    var unread = new ArrayList<Runnable>();
    node.unread = unread;
    after(millis, () -> unread.forEach(Runnable::run));
    pause(node, millis);
  }

  /** Every node is killed, and starts again at once. */
  void restartAll() {
    nodes.forEach(node -> node.up = false);
    nodes.replaceAll(node -> new Node(node.id));
    for (int shard = 0; shard < SHARDS; shard++) {
      elect(shard, nodes.get(shard % nodes.size()), true);
    }
  }

  Node anyNode() {
    List<Node> up = nodes.stream().filter(node -> node.up).toList();
    return up.get(random.nextInt(up.size()));
  }

  Node leaderOf(int shard) {
    return requireNonNull(leaders.get(shard));
  }

  Call confirmed() {
    return confirmed(Priority.NORMAL);
  }

  Call confirmed(Priority priority) {
    return confirmed(random.nextInt(SHARDS), "checkout", priority);
  }

  Call confirmed(int shard, String subject) {
    return confirmed(shard, subject, Priority.NORMAL);
  }

  Call confirmed(int shard, String subject, Priority priority) {
    var call = new Call(shard, subject);
    call.priority = priority;
    queued.add(call);
    ask(call);
    return call;
  }

  private void ask(Call call) {
    Node node = leaders.get(call.shard);
    if (node != null) {
      Runnable onGrant = () -> after(0, () -> sendIfGranted(call));
      call.permit = node.guard.confirmed(target(call), call.askedAt, onGrant, now);
      sendIfGranted(call);
    }
  }

  private void sendIfGranted(Call call) {
    if (call.permit != null && call.permit.isGranted() && queued.remove(call)) {
      send(call);
    }
  }

  boolean guess(double odds, boolean needed) {
    return guess(new CallGate.Bid(odds, 1_000 * odds, false), needed);
  }

  /** Returns whether it was let through. It is settled a second later. */
  boolean guess(CallGate.Bid bid, boolean needed) {
    return guess(random.nextInt(SHARDS), bid, needed);
  }

  boolean guess(int shard, CallGate.Bid bid, boolean needed) {
    var call = new Call(shard, "checkout");
    Node node = leaders.get(call.shard);
    CallGate.Permit permit = node == null ? null : node.guard.extra(target(call), bid, now);
    if (permit != null) {
      call.permit = permit;
      send(call);
      after(1_000, () -> permit.settle(needed, now));
    }
    return permit != null;
  }

  private void send(Call call) {
    call.sentAt = now;
    requireNonNull(call.permit).dispatched();
    sendingShard = call.shard;
    long millis = latency.applyAsLong(open.size() + 1);
    if (millis < 0) {
      refused++;
      after(refusalMillis, () -> end(call, refusal));
      return;
    }
    sent.add(call);
    open.add(call);
    mostOpen = Math.max(mostOpen, open.size());
    after(millis, () -> end(call, ANSWER));
  }

  private void end(Call call, Outcome outcome) {
    open.remove(call);
    if (call.permit != null) {
      call.permit.end(outcome, now - call.sentAt, now);
    }
  }

  /** Makes the tool work on so many calls at once, and queue the rest in order. */
  void queueBeyond(int slots, LongSupplier workMillis) {
    var freeAt = new PriorityQueue<>(Collections.nCopies(slots, 0L));
    latency =
        _ -> {
          long end = Math.max(now, freeAt.remove()) + workMillis.getAsLong();
          freeAt.add(end);
          return end - now;
        };
  }

  /** A log-normal time. */
  long about(long medianMillis, double sigma) {
    return Math.min(29_000, (long) (medianMillis * Math.exp(sigma * random.nextGaussian())));
  }

  int queued() {
    return queued.size();
  }

  ToolStatistics statistics() {
    return leaderOf(0).guard.statistics(now).getFirst();
  }

  CallGate.Target target(Call call) {
    return new CallGate.Target(
        call.shard % namespaces == 0 ? "default" : "team-" + call.shard % namespaces,
        "triage",
        ownPaths && call.shard % namespaces > 0 ? otherPath : tool,
        Json.parse("{\"service\":\"" + call.subject + "\"}"),
        call.priority);
  }

  @Override
  public Map<String, Integer> serverLimits() {
    return serverLimits;
  }

  @Override
  public long shortestDeadlineMillis(String namespace, String name) {
    return deadlineMillis;
  }

  @Override
  public long shortestDeadlineAt(String namespace, String server) {
    return deadlineMillis;
  }

  @Override
  public long shortestDeadlineAt(String server) {
    return deadlineMillis;
  }

  @Override
  public boolean hasWriteWithDeadlineAt(String namespace, String server) {
    return writesWithADeadline;
  }

  @Override
  public int format() {
    return format;
  }

  @Override
  public int shards() {
    return SHARDS;
  }

  @Override
  public List<String> live() {
    return nodes.stream().filter(node -> node.up).map(node -> node.id).toList();
  }

  @Override
  public @Nullable String leader(int shard) {
    Node node =
        shard == KEEPERS_SHARD && believedKeeper != null ? believedKeeper : leaders.get(shard);
    return node == null ? null : node.id;
  }

  @Override
  public @Nullable Program program(String namespace, String runbook) {
    return null;
  }

  @Override
  public @Nullable Tool tool(String namespace, String name) {
    return deleted ? null : tool;
  }

  @Override
  public boolean holds(String namespace, String runbook, String tool) {
    return false;
  }

  @Override
  public Guessing guessing(String namespace, String runbook, String tool) {
    return guessing;
  }
}
