package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.guard.CallGate;
import dev.forkline.core.history.BatchPacker;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.KeyMessage;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.shard.leader.Leader;
import dev.forkline.core.sharing.SharedReads;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Firing;
import dev.forkline.core.state.MemoryStore;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Restore;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.Store;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.worker.WorkerEffect;
import dev.forkline.core.worker.WorkerEvent;
import dev.forkline.core.worker.WorkerState;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.Reading;
import dev.forkline.runbook.file.SourceFile;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One shard whose log, workers and planner are played by the test. Everything that would cross a
 * wire or reach a disk goes through the codec.
 */
final class Story {
  static final WorkerId WORKER = new WorkerId("w0", "first");
  private static final String TOOLS =
      """
      {kind: tool, name: logs, effect: read, url: "http://127.0.0.1/logs", retry_for: 5s}
      ---
      {kind: tool, name: owners, effect: read, url: "http://127.0.0.1/owners", fresh_for: 10s}
      ---
      {kind: tool, name: scarce, effect: read, url: "http://127.0.0.1/scarce", max_concurrency: 9}
      ---
      {kind: tool, name: metrics, effect: read, url: "http://127.0.0.1/metrics", share_for: 10s}
      ---
      {kind: tool, name: search, effect: read, url: "http://127.0.0.1/search", uncached: true,
       job: {id: body.id, done: body.done, poll: {path: "/${{ job_id }}"}}}
      ---
      {kind: tool, name: health, effect: live-read, url: "http://127.0.0.1/health"}
      ---
      {kind: tool, name: page, effect: write, url: "http://127.0.0.1/page", retry_for: 5s}
      ---
      {kind: tool, name: chat, effect: write, url: "http://127.0.0.1/chat", affects: []}
      ---
      {kind: tool, name: ticket, effect: write, url: "http://127.0.0.1/ticket", deduplicates: 1m}
      ---
      {kind: tool, name: scale, effect: write, url: "https://127.0.0.1/scale", affects: [lgos]}
      ---
      {kind: tool, name: find, effect: read, url: "http://127.0.0.1/find", share_for: 1m}
      ---
      {kind: tool, name: mute, effect: write, url: "http://127.0.0.1/mute",
       settle: {tool: find, args: {key: "${{ idempotency_key }}"}, applied: size(found) > 0,
                output: "found[0]", for: 5s}}
      ---
      kind: runbook
      name: story
      """;

  final List<ToWorker.Read> reads = new ArrayList<>();
  final List<ToWorker.Release> writes = new ArrayList<>();
  final List<WorkerId> writers = new ArrayList<>();
  final List<ToWorker> otherOrders = new ArrayList<>();
  final List<Effect.Advise> advice = new ArrayList<>();
  final List<Effect> forOperators = new ArrayList<>();
  final List<Firing> dueFirings = new ArrayList<>();
  final List<Batch> batches = new ArrayList<>();
  final Map<Long, Reply> answers = new HashMap<>();
  final Stage stage;
  final Permits permits = new Permits();

  /** The next leader's. */
  CallGate gate = permits;

  /** The next leader's. */
  String publicUrl = "";

  /** How far the cluster's time is past the time of day. */
  long clockLead;

  /** The time that the next leader's node has saved in an earlier run. */
  long reachedBeforeStart;

  final StoryTime time = new StoryTime();

  /** The node's, so it outlasts each leader. */
  final SharedReads sharedReads =
      new SharedReads("c0", 1, SharedReads.MAX_KEPT_BYTES, () -> List.of("c0"), () -> {});

  /** How many pieces of large values have been read from the store. */
  int piecesRead;

  /** Null while facts reach the store as this release logs them. */
  @Nullable OlderRecords storedAs;

  /** Ended workflows that the store has dropped. */
  final Set<WorkflowKey> expired = new HashSet<>();

  /** The next leader's. With those that it starts with, any exception fails the story. */
  Quarantine quarantine = Quarantine.none();

  /** If it is set, the store throws it for each piece of a large value. */
  @Nullable RuntimeException badPieces;

  /** While false, no batch commits. */
  boolean replicating = true;

  /** What the next leader is told of its clock. */
  long skewMillis;

  /** While false, messages about shared keys wait in {@link #keyMail}. */
  boolean deliveringKeyMail = true;

  final Deque<KeyMessage> keyMail = new ArrayDeque<>();
  final Deque<Effect.Consult> copyMail = new ArrayDeque<>();
  private final Deque<Event> posted = new ArrayDeque<>();
  private final Map<CallId, Long> releasedAt = new HashMap<>();
  private Store store = watched();
  private final int shard;
  private final int shards;
  private Leader leader;
  private long term;
  private long now = 1_000_000;
  private long requests;

  Story(String runbook) {
    this(runbook, 0, 1);
  }

  /** One of several shards. The test carries their {@link #copyMail}. */
  Story(String runbook, int shard, int shards) {
    this.shard = shard;
    this.shards = shards;
    byte[] text = (TOOLS + runbook).getBytes(StandardCharsets.UTF_8);
    Reading reading = Documents.read(List.of(new SourceFile("story.yaml", text)), Map.of());
    assertThat(reading.problems()).isEmpty();
    stage = new Stage(reading.documents(), () -> now);
    leader = newLeader();
    pass(1);
  }

  private Store watched() {
    var real = new MemoryStore();
    InvocationHandler counting =
        (_, method, arguments) -> {
          piecesRead += method.getName().equals("piece") ? 1 : 0;
          if (badPieces != null && method.getName().equals("piece")) {
            throw badPieces;
          }
          boolean gone =
              List.of("progress", "submission").contains(method.getName())
                  && expired.contains(arguments[0]);
          return gone ? null : method.invoke(real, arguments);
        };
    return (Store)
        Proxy.newProxyInstance(
            Store.class.getClassLoader(), new Class<?>[] {Store.class}, counting);
  }

  private Leader newLeader() {
    var node = new NodePorts(stage, stage, stage, gate, stage, time, posted::add);
    node =
        node.sharingThrough(sharedReads)
            .suspecting(quarantine)
            .reachedAt(publicUrl)
            .leadingWallClocksBy(() -> clockLead, reachedBeforeStart);
    return new Leader(new ShardTerm(shard, shards, ++term, skewMillis), store, node, now);
  }

  /** A new leader takes over what is committed, and the worker hands it these reads. */
  void failOver(FromWorker.HeldRead... held) {
    elect();
    report(new FromWorker.Holding(shard, term, List.of(held)));
  }

  /** A new leader takes over, on a node whose last one this workflow has made throw. */
  void park(String id) {
    Reply.Found state = get(id);
    quarantine.note(bugOf(id), state.submission(), state.progress().nextStep());
    failOver();
  }

  static WorkflowBug bugOf(String id) {
    return new WorkflowBug(key(id), null, new IllegalStateException("a planted bug"));
  }

  /** Commits facts that no leader of this release would log. A new leader then finds them. */
  void log(Fact... facts) {
    batches.add(new Batch(List.of(facts)));
    apply(batches.getLast());
  }

  /** What is committed. */
  Store store() {
    return store;
  }

  /** A new cluster starts from a backup that holds the first so many batches. */
  void restore(int backedUp) {
    goBackTo(backedUp, new Restore("restore-" + term, now));
    failOver();
  }

  /** A majority is lost. The facts stand for a key's shard that is left at another moment. */
  void loseAllBut(int kept, Fact... ofKeys) {
    goBackTo(kept, Restore.afterALoss("loss-" + term).dated(now));
    log(ofKeys);
    failOver();
  }

  private void goBackTo(int kept, Restore restore) {
    batches.subList(kept, batches.size()).clear();
    store = watched();
    batches.forEach(this::apply);
    keyMail.clear();
    stage.restore = restore;
  }

  /** The worker tells the newest leader that it has these reads at their tools. */
  void reportOpen(ToWorker.Read... open) {
    var atTools =
        Stream.of(open)
            .map(
                read ->
                    new FromWorker.OpenRead(read.call().id(), "default", read.call().tool(), 10))
            .toList();
    report(new FromWorker.Holding(shard, term, List.of(), atTools, List.of()));
  }

  /** A new leader takes over from a real worker, which was told to drop this read. */
  void failOverBesideDropped(ToWorker.Read read, @Nullable Outcome endedMeanwhile) {
    var worker = new WorkerState();
    worker.on(new WorkerEvent.Ordered("c0", read), now);
    worker.on(new WorkerEvent.Ordered("c0", new ToWorker.Forget(List.of(read.call().id()))), now);
    if (endedMeanwhile != null) {
      worker.on(new WorkerEvent.CallEnded(read.call().id(), endedMeanwhile), now);
    }
    elect();
    for (var effect :
        worker.on(new WorkerEvent.Ordered("c0", new ToWorker.Adopt(shard, term)), now)) {
      report(((WorkerEffect.Tell) effect).message());
    }
  }

  /** A new leader takes over what is committed, and has not heard from the worker yet. */
  void elect() {
    elect(true);
  }

  void elect(boolean canCommit) {
    leader.resign(now);
    posted.removeIf(Event.Admitted.class::isInstance); // A ticket holds for one term.
    leader = newLeader();
    replicating = canCommit;
    on(new Event.TimePassed());
  }

  /** The shard resumes from a replica that missed the last election, so that term comes again. */
  void repeatTerm() {
    term--;
    failOver();
  }

  void failOverWithNoWorker() {
    stage.connected = false;
    permits.tookOver = false;
    elect();
  }

  /** The worker dials in, and hands over these reads if it is asked. */
  void connect(FromWorker.HeldRead... held) {
    stage.connected = true;
    on(new Event.WorkerJoined(WORKER));
    if (otherOrders.contains(new ToWorker.Adopt(0, term))) {
      report(new FromWorker.Holding(shard, term, List.of(held)));
    }
  }

  static WorkflowKey key(String id) {
    return new WorkflowKey("default", id);
  }

  static Json json(String text) {
    return Json.of(Json.parse(text.replace('\'', '"')).tree());
  }

  static Request.Submit submission(String id, String input) {
    return new Request.Submit(key(id), "story", json(input), Mode.SPECULATIVE, false, "test", null);
  }

  void submit(String id) {
    ask(submission(id, "{}"));
  }

  /** Returns the number under which {@link #answers} will hold the reply. */
  long send(Request request) {
    long id = ++requests;
    on(new Event.Asked(id, wire(request, Request.class)));
    return id;
  }

  Reply ask(Request request) {
    Reply reply = requireNonNull(answers.get(send(request)), "no answer");
    if (reply instanceof Reply.Elsewhere(var next, var then)) {
      Reply first = ask(next);
      return then == null || first instanceof Reply.Refused ? first : ask(then);
    }
    return reply;
  }

  /** Something happens while the batch that the answer waits for is on its way. */
  Reply askWhile(Request request, Runnable meanwhile) {
    replicating = false;
    long id = send(request);
    batches.add(wire(leader.cut(), Batch.class));
    meanwhile.run();
    apply(batches.getLast());
    replicating = true;
    on(new Event.Committed());
    return requireNonNull(answers.get(id), "no answer");
  }

  Reply resolve(String id, String step, int attempt, @Nullable String output, boolean force) {
    Json applied = output == null ? null : json(output);
    return ask(new Request.Resolve(key(id), step, attempt, applied, force, "test"));
  }

  Reply.Found get(String id) {
    return (Reply.Found) ask(Request.Get.now(key(id)));
  }

  Status status(String id) {
    return get(id).progress().status();
  }

  Doubt doubt(String id) {
    return ((Phase.Doubting) get(id).progress().phase()).doubt();
  }

  /** The planner asks for a read on a guess. */
  void guess(String id, String step, String args) {
    stage.guess(key(id), step, json(args));
    pass(1);
  }

  List<ToWorker.Read> readsOf(String step) {
    return reads.stream().filter(read -> read.call().step().equals(step)).toList();
  }

  List<String> writtenArgs() {
    return writes.stream().map(w -> w.call().args().toString().replace('"', '\'')).toList();
  }

  /** The tool answers the step's latest read. */
  void reply(String step, String output) {
    end(readsOf(step).getLast(), success(output));
  }

  void end(ToWorker.Read read, Outcome outcome) {
    report(new FromWorker.ReadEnded(read.call().id(), outcome, 1));
  }

  /** Unless it was not sent, its tool has had it since its release. */
  void end(ToWorker.Release write, Outcome outcome) {
    CallId call = write.call().id();
    long took = outcome instanceof Outcome.NotSent ? 0 : now - releasedAt.getOrDefault(call, now);
    int order = writes.indexOf(write);
    report(
        order < 0 ? WORKER : writers.get(order),
        new FromWorker.WriteEnded(call, write.write(), outcome, took));
  }

  void endWrite(Outcome outcome) {
    end(writes.getLast(), outcome);
  }

  static Outcome success(String output) {
    return new Outcome.Succeeded(json(output), null);
  }

  void report(FromWorker message) {
    report(WORKER, message);
  }

  void report(WorkerId worker, FromWorker message) {
    on(new Event.Reported(worker, wire(message, FromWorker.class)));
  }

  void pass(long millis) {
    long until = now + millis;
    while (now < until) {
      now = Math.clamp(leader.nextWakeAt(), now + 1, until);
      on(new Event.TimePassed());
    }
  }

  /** Time passes, and the next event comes before any alarm has rung. */
  void passUnnoticed(long millis) {
    now += millis;
  }

  /** The gate grants every call that is queued. */
  void admit() {
    permits.grantAll();
    deliverPosted();
  }

  /** The side threads run every job that has been put aside so far. */
  void workAside() {
    for (int left = time.jobs.size(); left > 0; left--) {
      time.jobs.remove().run();
    }
    deliverPosted();
  }

  private void deliverPosted() {
    while (!posted.isEmpty()) {
      on(posted.remove());
    }
  }

  /** The reads that workers were told to drop. */
  List<CallId> forgotten() {
    return otherOrders.stream()
        .flatMap(
            order -> order instanceof ToWorker.Forget(var calls) ? calls.stream() : Stream.of())
        .toList();
  }

  long now() {
    return now;
  }

  /** The node's last look at the latest write. */
  boolean mayLeave() {
    return leader.lastLook(writes.getLast()).getAsBoolean();
  }

  long jsonBytesHeld() {
    return HeldJson.bytes(leader);
  }

  Census census() {
    return leader.census();
  }

  void on(Event event) {
    for (Effect effect : leader.on(event, now)) {
      switch (effect) {
        case Effect.Answer(long id, var reply) ->
            assertThat(answers.put(id, wire(reply, Reply.class))).isNull();
        case Effect.Show(long id, var plan) ->
            assertThat(answers.put(id, wire(plan.readWhole(store), Reply.class))).isNull();
        case Effect.Send(var worker, var message) -> take(worker, wire(message, ToWorker.class));
        case Effect.Advise each -> advice.add(each);
        case Effect.Tell(_, var message) -> keyMail.add(wire(message, KeyMessage.class));
        case Effect.Consult consult -> copyMail.add(wire(consult, Effect.Consult.class));
        case Effect.FiringDue(var firing) -> dueFirings.add(firing);
        case Effect.Observe _, Effect.NoticeLost _ -> forOperators.add(effect);
      }
    }
    if (replicating && leader.urgency() != Urgency.NONE) {
      batches.add(wire(leader.cut(), Batch.class));
      apply(batches.getLast());
      on(new Event.Committed());
    }
    if (deliveringKeyMail && !keyMail.isEmpty()) {
      on(new Event.Told(keyMail.remove()));
    }
    sharedReads.work(now);
    if (posted.peek() instanceof Event.SharingChanged) {
      on(posted.remove());
    }
  }

  /** Plays a part whose facts are stored as an older release's. A new leader then reads them. */
  void under(OlderRecords release, Runnable part) {
    storedAs = release;
    part.run();
    storedAs = null;
    failOver();
  }

  void underFormat(int format, Runnable part) {
    under(new OlderRecords(format), part);
  }

  private void apply(Batch decided) {
    Batch batch = storedAs == null ? decided : (Batch) requireNonNull(storedAs.from(decided));
    assertThat(Codec.formatOf(Codec.encode(batch)))
        .as("%s", batch)
        .isLessThanOrEqualTo(Math.max(stage.format, Formats.OLDEST_LINKED));
    boolean packs = storedAs == null || storedAs.format() >= Formats.SECOND;
    store.apply(
        packs ? wire(BatchPacker.pack(batch, BatchPacker.INLINE_BYTES), Batch.class) : batch);
  }

  private void take(WorkerId worker, ToWorker message) {
    switch (message) {
      case ToWorker.Read read -> reads.add(read);
      case ToWorker.Release write -> {
        writes.add(write);
        writers.add(worker);
        releasedAt.put(write.call().id(), now);
      }
      default -> otherOrders.add(message);
    }
  }

  private static <T> T wire(Object value, Class<T> type) {
    return Codec.decode(Codec.encode(value), type);
  }
}
