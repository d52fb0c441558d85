package dev.forkline.api;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.api.http.ApiLimits;
import dev.forkline.api.observe.Tracing;
import dev.forkline.coordinator.Coordinator;
import dev.forkline.coordinator.Founding;
import dev.forkline.coordinator.catalog.LocalCatalog;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.coordinator.shard.Observer;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Restore;
import dev.forkline.testkit.FreePorts;
import dev.forkline.transport.config.NodeConfig;
import dev.forkline.worker.Worker;
import dev.forkline.worker.secret.Secrets;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A real cluster of one coordinator and one worker, in this process, with tools to call. */
final class Rig implements AutoCloseable {
  static final String ROOT_TOKEN = "the-cluster-token";

  private static @Nullable Rig shared;

  final FakeTools tools = new FakeTools();
  final FakeIssuer issuer = new FakeIssuer();
  final int port = FreePorts.one();
  final Client root = new Client("http://127.0.0.1:" + port, ROOT_TOKEN);
  final ApiNode node;

  /** Answers in the leader's place where it gives a reply, for states that take days to reach. */
  volatile Function<Request, @Nullable Reply> leader = _ -> null;

  volatile boolean catalogIsBehind;

  /** For the API alone. */
  volatile Duration timeOfDayAhead = Duration.ZERO;

  /** Makes the API take the cluster for a restored one. */
  volatile @Nullable Restore restore;

  private final Path directory;
  private final Worker worker;
  private final AtomicInteger namespaces = new AtomicInteger();
  private @Nullable Coordinator coordinator;

  /** One for all the tests that can keep to a namespace of their own. */
  static synchronized Rig shared() {
    if (shared == null) {
      shared = new Rig(Tracing.RELAY, ApiLimits.Patience.DEFAULT);
      Runtime.getRuntime().addShutdownHook(new Thread(shared::close));
    }
    return shared;
  }

  Rig(Tracing tracing, ApiLimits.Patience patience) {
    this(tracing, patience, ApiLimits.Memory.DEFAULT);
  }

  Rig(Tracing tracing, ApiLimits.Patience patience, ApiLimits.Memory memory) {
    try {
      directory = Files.createTempDirectory("forkline-api");
      int link = FreePorts.one();
      int replication = FreePorts.one();
      NodeConfig config =
          config(
              "role: coordinator\nid: c0\ndata: data\napi: %d\nlisten: %d\nreplication: %d\npublic_url: https://ops.example/forkline/\n%s"
                  .formatted(port, link, replication, issuer.config()));
      var contact = new Contact("c0", "default", "127.0.0.1:" + link, "127.0.0.1:" + replication);
      Coordinator.found(config, new Founding("test", List.of(contact), 2, 1));
      node = new ApiNode(config, this::startCoordinator, tracing, patience, memory);
      worker =
          Worker.start(
              "w0",
              config("role: worker\nid: w0\ncoordinators: [%d]".formatted(link)),
              new Secrets(null, Map.of()));
      until(
          () ->
              coordinator().whyNotReady() == null
                  && coordinator().catalogIsCurrent()
                  && !coordinator().nodeStatus().workers().isEmpty());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Coordinator coordinator() {
    return requireNonNull(coordinator);
  }

  /**
   * A client in a new namespace that has the tools {@code echo}, {@code page} and {@code flaky}.
   */
  Client namespace() {
    Client in = root.under("/v1/namespaces/team" + namespaces.incrementAndGet());
    in.put("", "{}").expect(201);
    in.put("/tools/echo", "effect: read\nurl: %s".formatted(tools.url("/echo"))).expect(201);
    in.put("/tools/page", "effect: write\nurl: %s".formatted(tools.url("/page"))).expect(201);
    in.put("/tools/flaky", "effect: write\nurl: %s".formatted(tools.url("/flaky"))).expect(201);
    return in;
  }

  /** A person who has signed in, at the same path as {@code where}. */
  Client person(Client where, String email, String... groups) {
    String jwt = issuer.jwt(email, groups);
    until(() -> root.with(jwt).get("/v1/whoami").status() != 503);
    return where.with(jwt);
  }

  static void until(BooleanSupplier condition) {
    long deadline = System.nanoTime() + Duration.ofMinutes(1).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadline).as("time past the deadline").isNegative();
      LockSupport.parkNanos(10_000_000);
    }
  }

  private NodeConfig config(String text) throws IOException {
    return NodeConfig.read(
        Files.writeString(directory.resolve("node.yaml"), text + "\ntoken: " + ROOT_TOKEN));
  }

  private Coordinator startCoordinator(NodeConfig config, Observer observer) throws IOException {
    Coordinator real = Coordinator.start(config, observer);
    coordinator = real;
    return (Coordinator)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Coordinator.class},
            (_, method, arguments) -> {
              if (method.getName().equals("catalogIsCurrent")) {
                return !catalogIsBehind; // The only node misses no change, even if its lease
                // lapses.
              }
              if (method.getName().equals("timeOfDay")) {
                return real.timeOfDay() + timeOfDayAhead.toMillis();
              }
              Restore restored = restore;
              if (restored != null && method.getName().equals("catalog")) {
                var copy = new LocalCatalog(real.catalog()::format, () -> true);
                copy.update(real.catalog().state().restoredBy(restored));
                return copy;
              }
              Reply reply =
                  method.getName().equals("ask") ? leader.apply((Request) arguments[0]) : null;
              try {
                return reply == null
                    ? method.invoke(real, arguments)
                    : CompletableFuture.completedFuture(reply);
              } catch (InvocationTargetException e) {
                throw requireNonNull(e.getCause());
              }
            });
  }

  @Override
  public void close() {
    worker.close();
    node.close();
    tools.close();
    issuer.close();
    try (Stream<Path> files = Files.walk(directory)) {
      files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
