package dev.forkline.sim.lab;

import dev.forkline.core.sharing.ShareMail;
import dev.forkline.sim.world.Agenda;
import dev.forkline.sim.world.VirtualCourier;
import java.util.List;

/** Carries one coordinator's mail about shared reads, in a millisecond. Nodes go by number. */
record LabLinks(int self, List<VirtualCourier> all, Agenda agenda)
    implements VirtualCourier.Quarters {
  @Override
  public long clock() {
    return agenda.now();
  }

  @Override
  public void after(long millis, Runnable task) {
    agenda.after(millis, task);
  }

  @Override
  public List<String> live() {
    return List.of(Integer.toString(self));
  }

  @Override
  public void post(String to, ShareMail mail) {
    agenda.after(1, () -> all.get(Integer.parseInt(to)).receive(Integer.toString(self), mail));
  }
}
