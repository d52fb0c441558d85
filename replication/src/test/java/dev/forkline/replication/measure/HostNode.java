package dev.forkline.replication.measure;

import dev.forkline.replication.HostConfig;
import dev.forkline.replication.Log;
import dev.forkline.replication.Machine;
import dev.forkline.replication.Member;
import dev.forkline.replication.host.Hosts;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A node for {@link RoundCost}, whose machines hold no state. */
record HostNode(Log log, Load load) implements Machine {

  public static void main(String[] args) throws IOException {
    int node = Integer.parseInt(args[0]);
    int port = Integer.parseInt(args[2]);
    Path dir = Path.of(args[1], "n" + node);
    var members =
        IntStream.range(0, 3)
            .mapToObj(n -> new Member("n" + n, "127.0.0.1:" + (port + n)))
            .toList();
    for (int group = 0; group < RoundCost.GROUPS; group++) {
      Hosts.found(dir, group, members);
    }
    var load = new Load();
    var bind = new InetSocketAddress("127.0.0.1", port + node);
    Hosts.start(
        new HostConfig("n" + node, bind, dir, "token", () -> "test", null),
        log -> new HostNode(log, load));
    load.run(Integer.parseInt(args[3]));
  }

  @Override
  public void leading(long term) {
    load.leading(log.group(), entry -> log.append(term, entry));
  }

  @Override
  public void deposed() {
    load.deposed(log.group());
  }

  @Override
  public void snapshot(Path directory) throws IOException {
    Files.createDirectory(directory);
  }

  @Override
  public void restore(@Nullable Path snapshot) {}

  @Override
  public void apply(long index, ByteBuffer entry) {}

  @Override
  public void leaderChanged(@Nullable String leader) {}

  @Override
  public void close(boolean removed) {}
}
