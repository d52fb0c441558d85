package dev.forkline.sim.world;

import dev.forkline.core.sharing.ShareMail;
import dev.forkline.core.sharing.SharedReads;
import java.util.List;

/** The shell of one coordinator's production {@link SharedReads}, in virtual time. */
public final class VirtualCourier {
  private static final long NEVER = Long.MAX_VALUE;

  /** The node that it runs on. */
  public interface Quarters {
    long clock();

    void after(long millis, Runnable task);

    List<String> live();

    void post(String to, ShareMail mail);
  }

  public final SharedReads sharedReads;

  private final Quarters node;
  private long workAt = NEVER;

  public VirtualCourier(String name, long life, long maxKeptBytes, Quarters node) {
    this.node = node;
    sharedReads = new SharedReads(name, life, maxKeptBytes, node::live, () -> workBy(node.clock()));
  }

  public void receive(String from, ShareMail mail) {
    sharedReads.receive(from, mail, node.clock());
  }

  private void workBy(long at) {
    if (at < workAt) {
      workAt = at;
      node.after(Math.max(0, at - node.clock()), () -> work(at));
    }
  }

  private void work(long at) {
    if (workAt == at) {
      workAt = NEVER;
      sharedReads.work(node.clock()).forEach(each -> node.post(each.to(), each.mail()));
      workBy(sharedReads.dueAt(node.clock()));
    }
  }
}
