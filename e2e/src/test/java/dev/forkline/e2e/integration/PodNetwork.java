package dev.forkline.e2e.integration;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** A bridge in namespaces of its own, with no way out. Each pod gets a new address on it. */
final class PodNetwork {
  static final String BRIDGE = "10.244.0.1";

  /** A network namespace, which lasts as long as its {@code holder}. */
  record Place(Process holder, String address) {
    List<Object> enter(Object... command) {
      var words =
          new ArrayList<Object>(
              List.of(
                  "nsenter",
                  "--target",
                  holder.pid(),
                  "--user",
                  "--net",
                  "--preserve-credentials"));
      words.addAll(List.of(command));
      return words;
    }
  }

  /** Where the probes, the tools and the clients run. */
  final Place outside;

  private final Machine machine;
  private int hosts = 1;

  PodNetwork(Machine machine) throws Exception {
    this.machine = machine;
    outside = hold(List.of("unshare", "--map-root-user", "--net"), BRIDGE);
    shell(outside, "ip link add name pods type bridge; " + raise("pods", BRIDGE));
  }

  Place add() throws Exception {
    int host = ++hosts;
    Place pod = hold(outside.enter("unshare", "--net"), "10.244.0." + host);
    shell(
        outside,
        "ip link add name pod%d type veth peer name eth0 netns %d; ip link set pod%1$d master pods up"
            .formatted(host, pod.holder().pid()));
    shell(pod, raise("eth0", pod.address()));
    return pod;
  }

  private static String raise(String device, String address) {
    return "ip link set lo up; ip address add %s/24 dev %s; ip link set %2$s up"
        .formatted(address, device);
  }

  /** Its holder reads a pipe, and so ends with this process at the latest. */
  private Place hold(List<Object> unshare, String address) throws Exception {
    var words = new ArrayList<>(unshare);
    words.add("cat");
    Process holder = machine.command(words.toArray()).redirectErrorStream(true).start();
    machine.<AutoCloseable>own(holder::destroyForcibly);
    holder.outputWriter().append("ready\n").flush();
    String said = holder.inputReader().readLine();
    if (!"ready".equals(said)) {
      throw new IOException("No namespace could be made: " + said);
    }
    return new Place(holder, address);
  }

  private void shell(Place place, String script) throws IOException, InterruptedException {
    machine.run(machine.command(place.enter("sh", "-ec", script).toArray())).exits(0);
  }
}
