package dev.forkline.worker.http;

import dev.forkline.transport.Address;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A worker's HTTP client. Any thread may call it; it works and answers on the worker's own. */
public final class Http {
  private final Proxies proxies;
  private final LinkLocal linkLocal;
  private final EventLoop loop;
  private final LongSupplier clock;
  private final UnacceptedWrites backlogs = new UnacceptedWrites();
  private final HostLookups lookups;
  private final Connections connections;
  private final PacedTasks dialling;
  private final PacedTasks decoding;

  public Http(Bootstrap bootstrap, Proxies proxies, EventLoop loop, LongSupplier clock) {
    this(bootstrap, proxies, LinkLocal.BARRED, loop, clock);
  }

  public Http(
      Bootstrap bootstrap,
      Proxies proxies,
      LinkLocal linkLocal,
      EventLoop loop,
      LongSupplier clock) {
    this.linkLocal = linkLocal;
    this.proxies = proxies;
    this.loop = loop;
    this.clock = clock;
    this.dialling = new PacedTasks(loop);
    this.decoding = new PacedTasks(loop);
    this.lookups = new HostLookups(bootstrap.config().resolver(), loop, clock);
    var ports = new LocalPorts(Path.of("/proc"), clock);
    this.connections = new Connections(bootstrap, lookups, linkLocal, backlogs, ports, loop, clock);
  }

  /** The listener hears once, or twice if a write's reply comes after its time-out. */
  public void send(Order order, Consumer<RequestEnding> listener) {
    send(order, null, listener);
  }

  /** The same, but the tap may take a 2xx's body as it comes. The ending's is then empty. */
  public void send(Order order, @Nullable BodySink tap, Consumer<RequestEnding> listener) {
    CompletableFuture<Boolean> goAhead = order.sending().goAhead();
    if (goAhead == null) {
      route(order, tap, listener);
      return;
    }
    order.room().beginWait(); // It is no part of the tool's time.
    var _ =
        goAhead.thenAccept(
            given ->
                loop.execute(
                    () -> {
                      order.room().endWait();
                      if (given) {
                        route(order, tap, listener);
                      } else {
                        listener.accept(new RequestEnding.TooLate());
                      }
                    }));
  }

  private void route(Order order, @Nullable BodySink tap, Consumer<RequestEnding> listener) {
    try {
      sendRouted(order.to(proxies.route(order.origin())), tap, listener);
    } catch (IOException e) {
      listener.accept(new RequestEnding.NoConnection(String.valueOf(e.getMessage())));
    }
  }

  private void sendRouted(Order order, @Nullable BodySink tap, Consumer<RequestEnding> listener) {
    long halfTime = (now() + order.dueAt()) / 2;
    onLoop(() -> resolve(order, halfTime, tap, listener));
  }

  private void resolve(
      Order order, long halfTime, @Nullable BodySink tap, Consumer<RequestEnding> listener) {
    List<InetSocketAddress> known = lookups.known(order.origin().firstHop());
    if (known != null) {
      startInTurn(order, known, halfTime, tap, listener);
      return;
    }
    var found = lookups.find(order.origin().firstHop(), order.dueAt());
    found.addListener(
        _ -> {
          if (found.isSuccess()) {
            startInTurn(order, found.getNow(), halfTime, tap, listener);
          } else {
            listener.accept(
                new RequestEnding.NoConnection(String.valueOf(found.cause().getMessage())));
          }
        });
  }

  private void startInTurn(
      Order order,
      List<InetSocketAddress> found,
      long halfTime,
      @Nullable BodySink tap,
      Consumer<RequestEnding> listener) {
    if (order.write() || connections.hasIdle(order.origin())) {
      start(order, found, halfTime, tap, listener);
    } else {
      // By its turn, another read may have left a connection.
      dialling.execute(order.room(), () -> start(order, found, halfTime, tap, listener));
    }
  }

  private void start(
      Order order,
      List<InetSocketAddress> found,
      long halfTime,
      @Nullable BodySink tap,
      Consumer<RequestEnding> listener) {
    List<InetSocketAddress> addresses = linkLocal.permitted(order.origin(), found);
    if (addresses.isEmpty()) {
      listener.accept(new RequestEnding.Barred(LinkLocal.refusal(order.origin())));
      return;
    }
    ToolTls tls = order.origin().tls();
    Address to = order.origin().address();
    boolean tunnels = order.wantsATunnel();
    if (!tunnels && (tls == null || tls.needsGeneral(to))) {
      exchange(order, connection(order, addresses), halfTime, tap, listener);
      return;
    }
    ToolConnection first =
        tunnels ? connections.tunnel(order.origin(), addresses) : connection(order, addresses);
    first.loseHopeAfter((order.dueAt() - now()) / 4);
    // No byte has left when a tunnel or a handshake fails, so even a write may go the other way.
    exchange(
        order,
        first,
        halfTime,
        tap,
        ending -> {
          TunnelRefusal refusal = first.refusal();
          if (!(ending instanceof RequestEnding.NoConnection)
              || (tls == null ? refusal == TunnelRefusal.UNREACHED : !tls.needsGeneral(to))) {
            listener.accept(ending);
            return;
          }
          Order again =
              tls != null || order.sending().isDeduplicated() ? order : refusal.passedOnce(order);
          if (again == null) {
            listener.accept(
                new RequestEnding.NoConnection(TunnelRefusal.ADVICE + ending.summary()));
          } else {
            exchange(again, connection(order, addresses), halfTime, tap, listener);
          }
        });
  }

  private void exchange(
      Order order,
      ToolConnection connection,
      long halfTime,
      @Nullable BodySink tap,
      Consumer<RequestEnding> listener) {
    var intake = new ReplyIntake(order, connection, decoding, loop);
    new HttpExchange(
            order, halfTime, connection, intake, tap, listener, connections, backlogs, loop, clock)
        .start();
  }

  private ToolConnection connection(Order order, List<InetSocketAddress> addresses) {
    return order.write()
        ? connections.forWrite(order.origin(), addresses, order.sharesConnections())
        : connections.forRead(order.origin(), addresses);
  }

  /**
   * The secrets that this client adds to the requests for an origin.
   *
   * @throws IOException if its proxy cannot be used
   */
  public List<String> secretsFor(Origin origin) throws IOException {
    return proxies.secretsFor(origin);
  }

  /** Its proxy's password. It throws as {@link #secretsFor} does. */
  public Optional<String> passwordFor(Origin origin) throws IOException {
    return proxies.passwordFor(origin);
  }

  /** Keeps an unused connection ready for the next few seconds. */
  public void warm(Origin origin) throws IOException {
    Origin routed = proxies.route(origin);
    onLoop(() -> connections.warm(routed));
  }

  /** The worker's monotonic clock, in milliseconds. */
  public long now() {
    return clock.getAsLong();
  }

  private void onLoop(Runnable task) {
    if (loop.inEventLoop()) {
      task.run();
    } else {
      loop.execute(task);
    }
  }
}
