package dev.forkline.transport;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.room.ByteBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ParcelTest {
  private static final int MIB = 1 << 20;

  private record Arrival(byte[] message, ByteBudget.@Nullable Reservation portion) {}

  private final List<Network> networks = new ArrayList<>();
  private final ByteBudget room = new ByteBudget(4 * MIB);
  private final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
  private final Semaphore gone = new Semaphore(0);
  private final Semaphore reading = new Semaphore(1);

  @AfterEach
  void closeAll() {
    networks.forEach(Network::close);
  }

  @Test
  void parcelsWaitForRoomAndHoldUpNeitherPlainMessagesNorOtherNamespaces() throws Exception {
    Link link = linkTo(Formats.NEWEST);
    var large = new byte[3 * MIB];
    new Random(1).nextBytes(large);
    for (int i = 0; i < 200; i++) {
      link.send(parcel("heavy", large));
    }
    Arrival first = next();

    link.send(new byte[1]);
    assertThat(next().message()).hasSize(1);
    link.send(parcel("quiet", new byte[100_000]));
    assertThat(next().message()).hasSize(100_000);

    for (int i = 1; i < 200; i++) {
      requireNonNull(first.portion()).close();
      first = next();
      assertThat(Arrays.mismatch(first.message(), large)).isEqualTo(-1);
    }
    assertThat(link.isOpen()).as("after more than a link's backlog may hold").isTrue();
  }

  @Test
  void aLinkThatClosesLetsGoOfItsParcelsAtBothEnds() throws Exception {
    Link link = linkTo(Formats.NEWEST);
    for (int i = 0; i < 10; i++) {
      link.send(parcel("heavy", new byte[3 * MIB]));
    }
    Arrival first = next();
    link.close();
    link.send(parcel("heavy", new byte[1]));
    gone.acquire(11);
    while (room.use("heavy").waiting() > 0) {
      Thread.sleep(5);
    }
    requireNonNull(first.portion()).close();
    assertThat(room.heldBytes()).isZero();
  }

  @Test
  void aSenderThatIsPausedKeepsNoOtherOutOfTheRoom() throws Exception {
    var paused = new Semaphore(0);
    var resumed = new Semaphore(0);
    var message = new byte[3 * MIB];
    linkTo(Formats.NEWEST)
        .send(
            new Parcel(
                new ByteBudget.Line("heavy", "logs"),
                message.length,
                () -> {
                  paused.release();
                  resumed.acquireUninterruptibly();
                  return message;
                },
                gone::release));
    paused.acquire();
    linkTo(Formats.NEWEST).send(parcel("heavy", new byte[2 * MIB]));
    assertThat(next().message()).hasSize(2 * MIB);
    resumed.release();
    assertThat(next().message()).as("its link has stayed open").hasSize(3 * MIB);
  }

  @Test
  void aPlainMessageGetsItsLastLookAfterItsWaitForTheSocket() throws Exception {
    Link link = linkTo(Formats.NEWEST);
    var held = new AtomicBoolean();
    reading.acquire();
    link.send(new byte[1]);
    link.send(new byte[64 * MIB]);
    link.send(new byte[2], message -> held.get() ? new byte[3] : message);
    Thread.sleep(200);
    held.set(true);
    reading.release();

    assertThat(List.of(next(), next(), next()))
        .extracting(arrival -> arrival.message().length)
        .containsExactly(1, 64 * MIB, 3);
  }

  private Parcel parcel(String namespace, byte[] message) {
    return new Parcel(
        new ByteBudget.Line(namespace, "logs"), message.length, () -> message, gone::release);
  }

  private Arrival next() throws InterruptedException {
    return requireNonNull(arrivals.poll(60, SECONDS), "nothing came");
  }

  private Link linkTo(int format) throws Exception {
    Address address = node("c0", format).listen(Address.parse("0"), new End());
    var sender = new End();
    node("w0", Formats.NEWEST).dial(address, sender);
    return sender.link.get(60, SECONDS);
  }

  private Network node(String id, int format) {
    networks.add(
        new Network(new Peer(id, NodeRole.WORKER, "a", "first", format), "token", null, 1));
    return networks.getLast();
  }

  private final class End implements Link.Handler {
    final CompletableFuture<Link> link = new CompletableFuture<>();

    @Override
    public void opened(Link opened) {
      link.complete(opened);
    }

    @Override
    public ByteBudget room(Link from) {
      return room;
    }

    @Override
    public void received(Link from, byte[] message) {
      reading.acquireUninterruptibly();
      reading.release();
      arrivals.add(new Arrival(message, null));
    }

    @Override
    public void received(Link from, byte[] message, ByteBudget.Reservation portion) {
      arrivals.add(new Arrival(message, portion));
    }

    @Override
    public void closed(Link closed) {}
  }
}
