package dev.forkline.core.shard.turns;

/** Goes past the rounds that do not run. They take no time, so no deadline is missed at them. */
record PassingTurn(int end) implements Turn {
  @Override
  public Verdict poll() {
    return new Verdict.Passed(end);
  }

  @Override
  public Verdict stop() {
    return poll();
  }
}
