package dev.forkline.coordinator.metadata;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.bucket.BackupId;
import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.catalog.Verdict;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.coordinator.placement.Topology;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which backups the metadata accepts. Only those may clean the bucket. */
class BucketBackupsTest {
  private static final BucketBackups BEGUN = BucketBackups.OFF.with(schedule("s3://abc/p", 1), 100);

  private Metadata metadata =
      Metadata.founding(
          Topology.found("test", 1, 1, List.of(new Contact("c0", "a", "a:1", "a:2"))),
          CatalogState.initial());

  @Test
  void ofTwoRivalsOnlyTheFirstIsAcceptedHoweverOftenTheyAsk() {
    set(BEGUN);

    assertThat(accepts(1)).isTrue();
    assertThat(accepts(2)).isFalse();
    assertThat(accepts(1)).isTrue();
    assertThat(metadata.backups()).isEqualTo(BEGUN.after(made(1)));
  }

  @Test
  void noneIsAcceptedThatBeganBeforeAChangeOfTheSchedule() {
    for (BucketBackups changed :
        List.of(
            BEGUN.with(schedule("s3://abc/p", 48), 200),
            BEGUN.with(schedule("s3://abc/q", 1), 200),
            BEGUN.with(null, 200),
            BEGUN.with(null, 200).with(BEGUN.schedule(), 300))) {
      set(changed);

      assertThat(accepts(1)).as("%s", changed).isFalse();
    }
  }

  @Test
  void theLastCountsOnlyInItsOwnPlace() {
    BucketBackups made = BEGUN.after(made(1));

    assertThat(made.with(schedule("s3://abc/p", 48), 200).last()).isEqualTo(made(1));
    assertThat(made.with(schedule("s3://abc/q", 1), 200).last()).isNull();
    assertThat(made.overdueMillis(150 + 60_000 + 7)).isEqualTo(7);
    assertThat(BEGUN.overdueMillis(107)).isEqualTo(7);
  }

  private boolean accepts(int tag) {
    Decision decision = Decision.advanceBackups(BEGUN, BEGUN.after(made(tag)), metadata);
    if (decision.update() != null) {
      metadata = Metadata.apply(metadata, requireNonNull(decision.update()));
    }
    return decision.verdict() instanceof Verdict.Accepted;
  }

  private void set(BucketBackups backups) {
    metadata = Metadata.apply(metadata, new Update.BackupsChanged(backups));
  }

  private static BucketBackups.LastBackup made(int tag) {
    return new BucketBackups.LastBackup(new BackupId(1, 150, tag, 0), 150, 0, 0);
  }

  private static BackupSchedule schedule(String to, int keep) {
    return new BackupSchedule("1m", to, keep, null);
  }
}
