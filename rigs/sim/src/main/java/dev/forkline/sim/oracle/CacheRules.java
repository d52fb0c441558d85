package dev.forkline.sim.oracle;

import static dev.forkline.sim.world.Violation.require;

import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.World;

/** No GET that leaves out of its turn changes what another is told, or is told something else. */
record CacheRules(World world, History history) {
  void checkSent(Exchange read) {
    Long buster = read.call.buster();
    require(
        buster != null || !read.tool.needsCacheBuster() || !read.call.isEarly(),
        "a GET out of its turn has a cache buster",
        read);
    require(
        buster == null
            || history.exchanges.stream()
                .filter(other -> buster.equals(other.call.buster()))
                .allMatch(
                    other -> other.call.id().equals(read.call.id()) || (other.probe && read.probe)),
        "only the calls of one probe share a cache buster",
        read);
  }

  void checkCommitted(Exchange source) {
    require(!source.probe, "no probe's reply is committed", source);
    require(!source.misled, "no reply that a cache buster has changed is committed", source);
    world.reachedIf(source.call.buster() != null, Race.EARLY_GET);
  }
}
