package dev.forkline.sim.cluster;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.sharing.ShareMail;
import dev.forkline.sim.world.VirtualCourier;
import java.util.List;

/** Puts one coordinator's mail about shared reads on the faulty network. */
record SharingLinks(Cluster cluster, Coordinator node) implements VirtualCourier.Quarters {
  @Override
  public long clock() {
    return node.clock();
  }

  @Override
  public void after(long millis, Runnable task) {
    node.after(millis, task);
  }

  @Override
  public List<String> live() {
    return node.limiter.live();
  }

  @Override
  public void post(String name, ShareMail sent) {
    Coordinator to = cluster.coordinator(name);
    ShareMail mail =
        cluster.setting.throughCodec() ? Codec.decode(Codec.encode(sent), ShareMail.class) : sent;
    cluster.world.tell(node, () -> "writes to " + to + ": " + Narrator.of(mail.note()));
    cluster.network.send(node, to, () -> to.courier.receive(node.name, mail));
  }
}
