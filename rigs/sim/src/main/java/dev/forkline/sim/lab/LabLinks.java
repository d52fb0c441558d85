package dev.forkline.sim.lab;

import dev.forkline.core.sharing.ShareMail;
import dev.forkline.sim.world.Agenda;
import dev.forkline.sim.world.VirtualCourier;
import java.util.List;
import java.util.stream.IntStream;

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
    return IntStream.range(0, all.size()).mapToObj(Integer::toString).toList();
  }

  @Override
  public void post(String to, ShareMail mail) {
    agenda.after(1, () -> all.get(Integer.parseInt(to)).receive(Integer.toString(self), mail));
  }
}
