package dev.forkline.worker;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.state.CallId;
import dev.forkline.core.worker.Uplink;
import dev.forkline.core.worker.WorkerEvent;
import dev.forkline.core.worker.WorkerState;
import dev.forkline.transport.Link;
import dev.forkline.transport.Parcel;
import dev.forkline.worker.call.ToolCaller;
import dev.forkline.worker.http.ReplyRoom;
import dev.forkline.worker.http.Sending;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes each call through the worker's rooms: for its order, its connection, and its reply until
 * that has left. Only the worker's thread uses it.
 */
final class OpenCalls {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** More would only wait longer for the link, and be copied by each collection meanwhile. */
  private static final long MAX_REPLY_BYTES = 48 << 20;

  // The workers of one process share its heap.
  static final ByteBudget ORDERS = new ByteBudget(HEAP_BYTES / 20);
  private static final ByteBudget CONNECTIONS = new ByteBudget(HEAP_BYTES / 4);
  private static final ByteBudget WRITES = new ByteBudget(HEAP_BYTES / 4);
  private static final ByteBudget REPLIES =
      new ByteBudget(Math.min(HEAP_BYTES / 12, MAX_REPLY_BYTES));

  /** About what a connection reads before its reply asks for room. */
  private static final int CONNECTION_BYTES = ByteBudget.SMALL_BYTES;

  /** For results that pass to a new leader. Their namespaces are no longer known here. */
  private static final ByteBudget.Line HANDED_OVER = new ByteBudget.Line("", "");

  private record Shipment(Link link, CallId call) {}

  private final ToolCaller caller;
  private final EventLoop loop;
  private final LongSupplier clock;
  private final Stalls stalls;
  private final Consumer<WorkerEvent> events;

  /** False for a pool's worker, whose gateway takes only text that it can check. */
  private final boolean compresses;

  private final Map<CallId, OpenCall> calls = new HashMap<>();
  private final Set<Shipment> largeOutcomesOnTheirWay = new HashSet<>();
  final FoundPlaces places = new FoundPlaces(this::tellLater);

  /** The room of large writes that are staged. */
  private final Map<CallId, ByteBudget.Reservation> staged = new HashMap<>();

  OpenCalls(
      ToolCaller caller,
      EventLoop loop,
      LongSupplier clock,
      Stalls stalls,
      Consumer<WorkerEvent> events,
      boolean compresses) {
    this.compresses = compresses;
    this.caller = caller;
    this.loop = loop;
    this.clock = clock;
    this.stalls = stalls;
    this.events = events;
  }

  void read(ToolCall call, long deadline, String coordinator) {
    var open = new OpenCall(call, false, coordinator);
    startWithin(CONNECTIONS, open, () -> startRead(call, open, deadline));
  }

  void findPlace(ToolCall call, String coordinator) {
    var open = new OpenCall(call, false, coordinator);
    places.expect(call.id());
    Runnable start =
        () -> {
          if (call.tool().tree().hasNonNull("command")) {
            startRead(call, open, Long.MAX_VALUE); // It has no place yet, and asks once it has.
          } else {
            var _ =
                places
                    .ask(call.id(), open.room)
                    .thenAccept(deadline -> startRead(call, open, deadline));
          }
        };
    open.isStaged = true;
    startWithin(CONNECTIONS, open, start);
  }

  private void startRead(ToolCall call, OpenCall open, long deadline) {
    if (open.room.isUnwanted() || deadline == Long.MIN_VALUE) {
      open.ended(new Outcome.NotSent());
    } else {
      caller.read(call, deadline, open.room, open.stopped, open::askedToWait, open::ended);
    }
  }

  private void startWithin(ByteBudget budget, OpenCall open, Runnable start) {
    ByteBudget.Reservation connection = budget.portion(open.room.line());
    open.heldUntilEnd.add(connection);
    Runnable startLate =
        () -> {
          open.room.endWait();
          start.run();
        };
    if (connection.growTo(CONNECTION_BYTES, () -> loop.execute(startLate))) {
      start.run();
    } else {
      open.room.beginWait();
    }
  }

  void write(ToolCall call, long deadline, String coordinator) {
    var open = new OpenCall(call, true, coordinator);
    if (call.cutAt() != null) {
      open.cutting =
          loop.schedule(open.sending::cut, call.cutAt() - clock.getAsLong(), MILLISECONDS);
    }
    if (call.id().equals(call.original())) {
      open.goAhead =
          new CompletableFuture<Boolean>()
              .completeOnTimeout(false, deadline - clock.getAsLong(), MILLISECONDS);
      open.sending.require(open.goAhead);
    }
    startWithin(
        WRITES,
        open,
        () -> {
          if (clock.getAsLong() > deadline) {
            open.ended(new Outcome.NotSent());
          } else {
            caller.write(call, deadline, open.room, open.sending, open::ended);
          }
        });
  }

  void goAhead(CallId original) {
    OpenCall open = calls.get(original);
    if (open != null && open.goAhead != null) {
      open.goAhead.complete(true);
    }
  }

  /** A write that waits for a late reply is open, and would hold up a drain. */
  void stopLingering() {
    List.copyOf(calls.values()).forEach(open -> open.sending.stopLingering());
  }

  /** Keeps the room of a large order for as long as its call is open. */
  void keepUntilEnd(CallId call, ByteBudget.Reservation order) {
    OpenCall open = calls.get(call);
    if (open == null || open.hasEnded) {
      order.close();
    } else {
      open.heldUntilEnd.add(order);
    }
  }

  /** The same for a write that is being staged, until that is discarded. */
  void keepWhileStaged(CallId write, ByteBudget.Reservation order) {
    ByteBudget.Reservation replaced = staged.put(write, order);
    if (replaced != null) {
      replaced.close();
    }
  }

  void stopJob(CallId call, Outcome outcome) {
    OpenCall open = calls.get(call);
    if (open != null) {
      open.stopped.complete(outcome);
    }
  }

  void discard(CallId call) {
    ByteBudget.Reservation order = staged.remove(call);
    if (order != null) {
      order.close();
    }
    OpenCall open = calls.get(call);
    if (open != null) {
      open.room.giveUp();
      if (open.leaving instanceof FromWorker.ReadEnded ended) {
        open.leaving = ended.dropped();
      }
      if (open.hasEnded) {
        open.close();
      }
    }
  }

  /** Sends a report. On a fast link, a write's small outcome passes all reads' results. */
  void report(@Nullable Link link, FromWorker report) {
    switch (report) {
      case FromWorker.ReadEnded ended -> reportRead(link, ended);
      case FromWorker.WriteEnded ended when link != null && givesWay(link, ended.outcome()) ->
          reportLargeWrite(link, ended);
      default -> {
        if (link != null) {
          link.send(encode(link, report));
          if (report instanceof FromWorker.WriteEnded ended) {
            onLeft(link, ended.call());
          }
        }
      }
    }
  }

  private void onLeft(@Nullable Link link, CallId call) {
    if (link != null && link.mayBeSlow() && link.isOpen()) {
      tellLater(new WorkerEvent.ReportLeft(call));
    }
  }

  private void reportRead(@Nullable Link link, FromWorker.ReadEnded ended) {
    CallId call = ended.call();
    boolean large = isLarge(ended.outcome());
    OpenCall open = calls.get(call);
    Runnable waitEnds =
        () -> {
          if (large) {
            tellLater(new WorkerEvent.WaitEnded(call));
          }
          onLeft(link, call);
        };
    int offered = large ? ended.outcome().bytes() : 0;
    Parcel parcel;
    if (open == null || open.leaving != null) {
      parcel = new Parcel(HANDED_OVER, offered, () -> encode(link, ended), waitEnds);
    } else {
      open.leaving = ended;
      Runnable onGone =
          () -> {
            open.close();
            waitEnds.run();
          };
      parcel =
          new Parcel(
              open.room.line(), offered, () -> encode(link, requireNonNull(open.leaving)), onGone);
    }
    if (link == null) {
      parcel.onGone().run();
    } else {
      link.send(parcel);
    }
  }

  /** Its leader asks again and again meanwhile, and would take silence for a doubt. */
  private void reportLargeWrite(Link link, FromWorker.WriteEnded ended) {
    var shipment = new Shipment(link, ended.call());
    if (largeOutcomesOnTheirWay.add(shipment)) {
      link.send(
          new Parcel(
              new ByteBudget.Line(ended.write().workflow().namespace(), ended.write().step(), true),
              isLarge(ended.outcome()) ? ended.outcome().bytes() : 0,
              () -> encode(link, ended),
              () -> {
                largeOutcomesOnTheirWay.remove(shipment);
                onLeft(link, ended.call());
              }));
    } else {
      // The tool has answered, so no time-out is to run.
      OpenCall open = calls.get(ended.call());
      Long toolMillis = open != null && open.sending.isWatched() ? Long.valueOf(0) : null;
      link.send(encode(link, new FromWorker.WriteOpen(ended.call(), ended.write(), toolMillis)));
    }
  }

  private void tellLater(WorkerEvent event) {
    loop.execute(() -> events.accept(event));
  }

  /** On a slow line, thousands of small outputs would hold up every heartbeat. */
  private static boolean givesWay(Link link, Outcome outcome) {
    return link.mayBeSlow() ? outcome.bytes() > 0 : isLarge(outcome);
  }

  private static boolean isLarge(Outcome outcome) {
    return outcome.bytes() > ByteBudget.SMALL_BYTES;
  }

  private static byte[] encode(@Nullable Link link, FromWorker report) {
    return requireNonNull(link).encode(new Uplink.Report(report).inFormat(link.format()));
  }

  private final class OpenCall implements Sending.Watcher {
    final CallId id;

    final boolean write;
    final ReplyRoom room;
    final Sending sending;
    final List<ByteBudget.Reservation> heldUntilEnd = new ArrayList<>(1);
    final CompletableFuture<Outcome> stopped = new CompletableFuture<>();
    boolean hasEnded;
    boolean isStaged;
    @Nullable Future<?> cutting;
    @Nullable CompletableFuture<Boolean> goAhead;

    /** A read's report, while it waits for its link. */
    @Nullable FromWorker leaving;

    /** Each coordinator has lines of its own, so that a slow one holds up no other's replies. */
    OpenCall(ToolCall call, boolean write, String coordinator) {
      id = call.id();

      this.write = write;
      room =
          new ReplyRoom(
              REPLIES.portion(call.line().within(coordinator)),
              clock,
              stalls::millis,
              began ->
                  tellLater(began ? new WorkerEvent.WaitBegan(id) : new WorkerEvent.WaitEnded(id)));
      sending = new Sending(write && call.wantsTimes() != null ? this : null);
      calls.put(id, this);
      stalls.watch();
    }

    @Override
    public void left() {
      tellLater(new WorkerEvent.WriteLeft(id));
    }

    @Override
    public void overdue(long timeoutMillis) {
      tellLater(new WorkerEvent.WriteOverdue(id, timeoutMillis));
    }

    @Override
    public void outlived(long timeoutMillis, String reason) {
      room.hold(0);
      loop.execute(() -> heldUntilEnd.forEach(ByteBudget.Reservation::close));
      tellLater(new WorkerEvent.WriteOutlived(id, timeoutMillis, reason));
    }

    void askedToWait(long millis) {
      tellLater(new WorkerEvent.AskedToWait(id, millis));
    }

    /**
     * On any thread, and before that makes another output, which this one may leave no room for.
     */
    void ended(Outcome outcome) {
      room.hold(outcome.bytes());
      Outcome kept = compresses && !room.isUnwanted() ? outcome.compressed() : outcome;
      loop.execute(() -> onEnded(kept));
    }

    private void onEnded(Outcome outcome) {
      hasEnded = true;
      if (isStaged) {
        places.ended(id);
      }
      if (cutting != null) {
        cutting.cancel(false);
      }
      if (outcome instanceof Outcome.Succeeded) {
        sending.succeeded();
      } else if (sending.isWatched()) {
        sending.cut(); // Its leader takes this report for the end of its sender.
      }
      heldUntilEnd.forEach(ByteBudget.Reservation::close);
      events.accept(new WorkerEvent.CallEnded(id, outcome));
      if (write && outcome instanceof Outcome.Unknown) {
        var _ = loop.schedule(this::close, WorkerState.LATE_REPLY_MILLIS, MILLISECONDS);
      } else if (write ? !isLarge(outcome) : leaving == null) {
        close();
      }
    }

    void close() {
      room.close();
      calls.remove(id, this);
    }
  }
}
