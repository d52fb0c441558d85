package dev.forkline.cli.node;

import dev.forkline.coordinator.Founding;
import dev.forkline.coordinator.backup.BackupInBucket;
import dev.forkline.coordinator.backup.BackupSource;
import dev.forkline.coordinator.bucket.BackupId;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.core.codec.Codec;
import dev.forkline.transport.config.NodeConfig;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the founders of one restored cluster must agree on, as one word that a person can carry.
 *
 * @param at sets this restore apart from any other of the same backup
 * @param inBucket which backup it is, unless it is a file
 */
record RestorePlan(
    List<Contact> founders, int replicas, long backupBytes, long at, @Nullable BackupId inBucket) {

  static RestorePlan of(NodeConfig first, List<NodeConfig> others, BackupSource backup)
      throws IOException {
    var all = new ArrayList<>(others);
    all.addFirst(first);
    all.forEach(Founder::duties);
    int replicas = Founding.replicasOf(first);
    if (!others.isEmpty() && all.size() < replicas) {
      throw new IllegalArgumentException(
          "Each shard has %d replicas, so name at least %d other coordinators."
              .formatted(replicas, replicas - 1));
    }
    return new RestorePlan(
        Founder.contacts(all),
        replicas,
        backup.bytes(),
        System.currentTimeMillis(),
        backup instanceof BackupInBucket(var stored) ? stored.index().id() : null);
  }

  static RestorePlan parse(String text) {
    try {
      return Codec.decode(Base64.getUrlDecoder().decode(text), RestorePlan.class);
    } catch (RuntimeException e) {
      throw new IllegalArgumentException(
          "That is not a plan. Copy the whole word that the first restore has printed.", e);
    }
  }

  String text() {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(Codec.encode(this));
  }

  /** A founder that differed would found a cluster of its own. */
  void requireFits(NodeConfig config, BackupSource backup) throws IOException {
    Founder.duties(config);
    if (!founders.contains(Contact.of(config))) {
      throw new IllegalArgumentException(
          "The plan has no coordinator %s with this zone and these addresses. Use the config that --with was given."
              .formatted(config.id()));
    } else if (Founding.replicasOf(config) != replicas) {
      throw new IllegalArgumentException(
          "Set \"replicas: %d\" in this config, as in the first founder's.".formatted(replicas));
    } else if (backup.bytes() != backupBytes) {
      throw new IllegalArgumentException(
          "%s is not the plan's backup, which has %d bytes.".formatted(backup, backupBytes));
    }
  }
}
