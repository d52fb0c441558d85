package dev.forkline.coordinator.pools;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Command;
import dev.forkline.coordinator.catalog.Hold;
import dev.forkline.coordinator.catalog.Level;
import dev.forkline.coordinator.catalog.LocalCatalog;
import dev.forkline.coordinator.catalog.Role;
import dev.forkline.coordinator.clock.Pulse;
import dev.forkline.coordinator.peers.Trio;
import dev.forkline.coordinator.pools.GatewayMail.Member;
import dev.forkline.coordinator.workers.Leaders;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.port.WorkerGroup;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.Restore;
import dev.forkline.core.state.WorkerId;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What coordinator a learns from the gateways b and c. */
class PoolRosterTest {
  private static final PoolId POOL = new PoolId("default", "site");
  private static final String HASH = "0".repeat(64);

  @AutoClose private final Trio trio = new Trio();
  private long now;
  private boolean current = true;
  private final Leaders leaders = new Leaders();
  private final LocalCatalog catalog = new LocalCatalog(() -> Formats.NEWEST, () -> current);
  private final PoolRoster roster = new PoolRoster(new PoolTrust(catalog), leaders, () -> now);
  private final RollReader reader = new RollReader(trio.mesh("a"), new PoolTrust(catalog), roster);
  private final GatewayRoll b = new GatewayRoll(trio.mesh("b"), () -> now);
  private final GatewayRoll c = new GatewayRoll(trio.mesh("c"), () -> now);
  private final WorkerGroup pool = roster.group(POOL);

  PoolRosterTest() throws IOException {
    pass(Pulse.MILLIS);
    apply(new Change.CreateToken(HASH, POOL.tokenName(), "default", Role.WORKER));
  }

  @Test
  void aRollThatIsLostIsMadeUpFor() {
    b.put(member("gone", 0));
    pass(100);
    trio.cut("a", "b");
    b.remove(member("gone", 0).id());
    b.put(member("missed", 0));
    pass(100);
    trio.mendAll();
    pass(600);

    assertThat(pool.all()).map(WorkerId::name).containsExactly("missed");
  }

  @Test
  void aWorkerIsReachedByItsNewestLinkWhicheverIsHeardOfLast() {
    c.put(member("w0", 9));
    pass(100);
    b.put(member("w0", 1));
    pass(100);
    assertThat(roster.gatewayOf(member("w0", 0).id())).isEqualTo("c");

    b.remove(member("w0", 1).id());
    pass(100);
    assertThat(leaders.comings).containsExactly("+w0");
  }

  @Test
  void leadersHearThatANewLinkMayHaveLostMessages() {
    b.put(member("w0", 1));
    pass(100);
    b.put(member("w0", 2));
    pass(100);

    assertThat(leaders.comings).containsExactly("+w0", "-w0", "+w0");
  }

  @Test
  void aWorkersClockRunsOnWithItsGateways() {
    b.put(member("w0", 0));
    pass(60_000);

    assertThat(pool.clockMillis(member("w0", 0).id())).isBetween(now + 7 - 500, now + 7);
  }

  @Test
  void aPoolIsExcusedForLongerIfItsGatewayFailedThanIfItLeft() {
    assertThat(pool.isCutOff()).isFalse();
    b.put(member("w0", 0));
    pass(100);
    b.remove(member("w0", 0).id());
    pass(PoolRoster.REDIAL_MILLIS + 200);
    assertThat(pool.isCutOff()).isFalse();

    b.put(member("w0", 1));
    pass(100);
    trio.cut("a", "b");
    trio.cut("c", "b");
    pass(PoolRoster.RETURN_MILLIS);
    assertThat(pool.all()).isEmpty();
    assertThat(pool.isCutOff()).isTrue();
    pass(3_000);
    assertThat(pool.isCutOff()).isFalse();
  }

  @Test
  void aNodeThatMayHaveMissedADeletionCountsEveryWorkerAsLost() {
    b.put(member("w0", 0));
    pass(100);

    current = false;
    assertThat(pool.pick()).isNull();
    pass(100);
    current = true;
    pass(600);

    assertThat(leaders.comings).containsExactly("+w0", "-w0", "+w0");
  }

  @Test
  void aRestoredPoolIsExcusedUntilItsWorkersCanBeBack() {
    catalog.update(catalog.state().withTokensSuspended());
    pass(2 * PoolRoster.RETURN_MILLIS);
    assertThat(pool.isCutOff()).isTrue();

    apply(new Change.KeepRestoredTokens());
    assertThat(pool.isCutOff()).isTrue();
    pass(PoolRoster.RETURN_MILLIS - 1_000);
    assertThat(pool.isCutOff()).isTrue();
    pass(2_000);
    assertThat(pool.isCutOff()).isFalse();
  }

  @Test
  void andOneWhoseTokenIsDroppedUntilTheClusterIsReleased() {
    var hold = Command.of(Hold.BY_RESTORE, now, new Change.HoldWrites(Level.CLUSTER, ""));
    catalog.update(
        catalog
            .state()
            .apply(hold)
            .state()
            .restoredBy(Restore.undated("r", now))
            .withTokensSuspended());
    apply(new Change.DropRestoredTokens());
    pass(2 * PoolRoster.RETURN_MILLIS);
    assertThat(pool.isCutOff()).isTrue();

    apply(new Change.CreateToken("1".repeat(64), POOL.tokenName(), "default", Role.WORKER));
    pass(2 * PoolRoster.RETURN_MILLIS);
    assertThat(pool.isCutOff()).isTrue();

    apply(new Change.ReleaseWrites(Level.CLUSTER));
    assertThat(pool.isCutOff()).isFalse();
  }

  private void apply(Change change) {
    catalog.update(catalog.state().apply(Command.of("root", now, change)).state());
  }

  private static Member member(String name, long linkedAt) {
    return new Member(new WorkerId(name, "1", POOL.holderOf(HASH)), linkedAt, 7, false, null);
  }

  private void pass(long millis) {
    for (int i = 0; i < Pulse.count(millis); i++) {
      now += Pulse.MILLIS;
      roster.check();
      b.publish(false);
      c.publish(false);
      trio.pulse(1);
      trio.deliver();
      reader.check();
    }
  }
}
