package dev.forkline.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A link after its handshake. All that is queued when its thread gets to it leaves in one write. A
 * busy link waits a moment between writes. Plain messages go first, and parcels fill what is left.
 */
final class OpenLink extends ChannelInboundHandlerAdapter implements Link {
  static final AttributeKey<IntSupplier> CLUSTER_FORMAT = AttributeKey.valueOf("clusterFormat");

  /** Absent where the link's thread has no ticks. */
  static final AttributeKey<Cadence> CADENCE = AttributeKey.valueOf("cadence");

  /** Absent inside the cluster, whose lines are fast. */
  static final AttributeKey<LineWindow> WINDOW = AttributeKey.valueOf("window");

  private static final Logger LOG = LoggerFactory.getLogger(OpenLink.class);
  private static final long MAX_BACKLOG_BYTES = 256L << 20;
  private static final int PACKET_BYTES = 64 << 10;

  /** A quiet link carries an empty frame this often, so that silence means a lost peer. */
  private static final long CHECK_MILLIS = 2_000;

  private static final int MAX_SILENT_CHECKS = 4;
  private static final Queued PING = new Queued(new byte[0], UnaryOperator.identity());

  private record Queued(byte[] message, UnaryOperator<byte[]> lastLook) {}

  private final Channel channel;
  private final Peer peer;
  private final Handler handler;
  private final IntSupplier clusterFormat;
  private final @Nullable Cadence cadence;
  private final @Nullable LineWindow window;
  private final Queue<Queued> backlog = new ConcurrentLinkedQueue<>();
  private final AtomicLong backlogBytes = new AtomicLong();
  private final Queue<Parcel> parcels = new ConcurrentLinkedQueue<>();
  private final Queue<Signal> signals = new ConcurrentLinkedQueue<>();
  private final OutgoingParcels outgoing;
  private final IncomingParcels incoming;
  private final AtomicBoolean flushQueued = new AtomicBoolean();
  private final FlushCoalescer coalescer = new FlushCoalescer(System.nanoTime());
  private volatile boolean open = true;
  private boolean wrote;
  private int silentChecks;

  /** Of the last packet, as a guess for the next. */
  private int packetBytes;

  private OpenLink(Channel channel, Peer peer, Handler handler) {
    this.channel = channel;
    this.peer = peer;
    this.handler = handler;
    clusterFormat = channel.attr(CLUSTER_FORMAT).get();
    cadence = channel.attr(CADENCE).get();
    window = channel.attr(WINDOW).get();
    outgoing = new OutgoingParcels(signals::add);
    incoming = new IncomingParcels(this, handler, this::signal);
  }

  static void begin(Channel channel, Peer peer, Handler handler) {
    var link = new OpenLink(channel, peer, handler);
    channel.pipeline().addLast(link);
    // Checks are counted, not timed, so that a pause of this process is not blamed on the peer.
    var checks =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(link::check, CHECK_MILLIS, CHECK_MILLIS, TimeUnit.MILLISECONDS);
    channel.closeFuture().addListener(_ -> checks.cancel(false));
    try {
      handler.opened(link);
    } catch (RuntimeException e) {
      link.fail(e);
    }
  }

  @Override
  public Peer peer() {
    return peer;
  }

  @Override
  public int format() {
    return Math.min(peer.format(), clusterFormat.getAsInt());
  }

  @Override
  public void send(byte[] message) {
    send(message, UnaryOperator.identity());
  }

  @Override
  public void send(byte[] message, UnaryOperator<byte[]> lastLook) {
    queue(message, lastLook);
    queueFlush();
  }

  @Override
  public void send(Parcel parcel) {
    parcels.add(parcel);
    queueFlush();
  }

  @Override
  public void sendWithNext(byte[] message) {
    queue(message, UnaryOperator.identity());
  }

  private void queue(byte[] message, UnaryOperator<byte[]> lastLook) {
    if (message.length > MAX_MESSAGE_BYTES) {
      drop("a message of " + message.length + " bytes is too large");
    } else if (backlogBytes.get() > MAX_BACKLOG_BYTES) {
      drop("it has fallen too far behind");
    } else if (open) {
      backlogBytes.addAndGet(message.length);
      backlog.add(new Queued(message, lastLook));
    }
  }

  @Override
  public long waitingBytes() {
    return backlogBytes.get();
  }

  @Override
  public boolean isBackedUp() {
    return window != null && backlogBytes.get() >= window.freeBytes();
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public void close() {
    open = false;
    onOwnThread(
        () -> {
          flush();
          channel.close();
        });
  }

  @Override
  public String toString() {
    return "link to " + peer;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) {
    if (!open) {
      return;
    }
    switch (frame) {
      case Signal.Offer offer -> incoming.offered(offer);
      case Signal.Piece piece -> incoming.received(piece);
      case Signal.Go(long id) -> {
        outgoing.accept(id);
        queueFlush();
      }
      case byte[] message when message.length > 0 -> handler.received(this, message);
      default -> {}
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    silentChecks = 0;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (open && Frames.PROGRESS.equals(event)) {
      handler.heard(this);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      queueFlush();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    open = false;
    backlog.clear();
    outgoing.dropAll();
    incoming.dropAll();
    handler.closed(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(cause);
  }

  private void fail(Throwable cause) {
    if (!(cause instanceof IOException)) {
      LOG.warn("Closing the link to {}", peer, cause);
    }
    close();
  }

  private void drop(String why) {
    if (open) {
      LOG.warn("Closing the link to {}: {}", peer, why);
      close();
    }
  }

  private void queueFlush() {
    if (flushQueued.compareAndSet(false, true)) {
      onOwnThread(this::flushInTurn);
    }
  }

  private void onOwnThread(Runnable task) {
    try {
      channel.eventLoop().execute(task);
    } catch (RejectedExecutionException networkClosed) {
      open = false;
    }
  }

  private void signal(Signal signal) {
    signals.add(signal);
    queueFlush();
  }

  /** While {@code flushQueued} stays set, senders only add to the backlog, and wake nobody. */
  private void flushInTurn() {
    int sent = flush();
    boolean ticks = cadence != null && cadence.tickNanos() > 0;
    boolean gathers = sent > 0 && !ticks && coalescer.isBusyAfter(sent, System.nanoTime());
    if (gathers && !hasAnyReady()) {
      channel
          .eventLoop()
          .schedule(this::flushInTurn, FlushCoalescer.GATHER_MILLIS, TimeUnit.MILLISECONDS);
      return;
    }
    flushQueued.set(false);
    if (!parcels.isEmpty() || (channel.isWritable() && hasAnyReady())) {
      queueFlush();
    }
  }

  private boolean hasAnyReady() {
    return !backlog.isEmpty()
        || !signals.isEmpty()
        || (outgoing.hasAnyReady() && parcelBytes() > 0);
  }

  /** How much of the next packet parcels may fill. */
  private int parcelBytes() {
    return window == null ? Integer.MAX_VALUE : window.roomBytes();
  }

  /** Returns how many messages it wrote. */
  private int flush() {
    for (Parcel parcel = parcels.poll(); parcel != null; parcel = parcels.poll()) {
      outgoing.add(parcel);
    }
    if (!channel.isActive()) {
      outgoing.dropAll();
      return 0;
    }
    int sent = 0;
    try {
      // What the socket has no room for stays on the heap, where it is counted.
      while (channel.isWritable() && hasAnyReady()) {
        sent += writePacket();
        wrote = true;
      }
    } catch (RuntimeException e) {
      LOG.warn("Closing the link to {}", peer, e);
      channel.close();
    }
    channel.flush();
    return sent;
  }

  private int writePacket() {
    ByteBuf packet = channel.alloc().ioBuffer(packetBytes);
    for (Signal signal = signals.poll(); signal != null; signal = signals.poll()) {
      signal.writeTo(packet);
    }
    int count = 0;
    int room = parcelBytes();
    byte[] message;
    while (packet.readableBytes() < PACKET_BYTES
        && (message = nextMessage(packet.readableBytes() < room)) != null) {
      count++;
      if (message.length > PACKET_BYTES) {
        channel.write(packet.writeInt(message.length), channel.voidPromise());
        channel.write(Unpooled.wrappedBuffer(message), channel.voidPromise());
        return count;
      }
      Frames.write(packet, message);
    }
    Signal.Piece piece = room > 0 ? outgoing.nextPiece(room) : null;
    if (piece != null) {
      piece.writeTo(packet);
    }
    packetBytes = packet.readableBytes();
    channel.write(packet, channel.voidPromise());
    return count;
  }

  private byte @Nullable [] nextMessage(boolean orParcel) {
    Queued next = backlog.poll();
    if (next == null) {
      return orParcel ? outgoing.nextWhole() : null;
    }
    backlogBytes.addAndGet(-next.message().length);
    return next.lastLook().apply(next.message());
  }

  private void check() {
    if (silentChecks > 0) {
      incoming.letOthersIn();
    }
    if (++silentChecks > MAX_SILENT_CHECKS) {
      drop("it has gone silent");
    } else if (!wrote || !backlog.isEmpty()) {
      backlog.add(PING);
      flush();
    }
    wrote = false;
  }
}
