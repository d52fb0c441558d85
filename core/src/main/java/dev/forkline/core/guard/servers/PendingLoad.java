package dev.forkline.core.guard.servers;

/** The highest of some counted loads, for as long as its {@link ProvedLoad proof} may yet come. */
final class PendingLoad {
  private int most;
  private long until;

  void add(int load, long provedBy, long now) {
    if (load > get(now)) {
      most = load;
      until = provedBy;
    }
  }

  void forget() {
    most = 0;
  }

  int get(long now) {
    return now < until ? most : 0;
  }
}
