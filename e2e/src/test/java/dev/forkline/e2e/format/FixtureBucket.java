package dev.forkline.e2e.format;

import static dev.forkline.e2e.rig.Patience.await;
import static dev.forkline.e2e.rig.Terse.json;

import dev.forkline.coordinator.bucket.BucketAddress;
import dev.forkline.coordinator.bucket.S3Bucket;
import dev.forkline.e2e.rig.Api;
import dev.forkline.testkit.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Objects;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;

/** Moves the objects of a backup between a real bucket and a fixture. */
record FixtureBucket(Fixture fixture, S3Server server) {
  static final String PLACE = "s3://" + S3Server.BUCKET + "/fixture";

  private static final String SCHEDULE = "/v1/cluster/backups";

  /** Leaves backups off, so that whoever opens the data calls no bucket. */
  void save(Api api) throws IOException {
    String schedule = "{every: '1d', to: '%s', keep: 1, endpoint: '%s'}";
    api.ask("PUT", SCHEDULE, json(schedule, PLACE, server.endpoint())).is(200, 201);
    await("a backup").until(() -> api.ask("GET", SCHEDULE, "").is(200).json().has("last"));
    api.ask("DELETE", SCHEDULE, "").is(200, 204);

    S3Bucket bucket = bucket();
    try (var zip = new ZipOutputStream(Files.newOutputStream(file()))) {
      for (String key : bucket.list("")) {
        zip.putNextEntry(new ZipEntry(key));
        zip.write(Objects.requireNonNull(bucket.get(key)));
      }
    }
  }

  void fill() throws IOException {
    S3Bucket bucket = bucket();
    try (var zip = new ZipFile(file().toFile())) {
      for (ZipEntry entry : Collections.list(zip.entries())) {
        bucket.put(entry.getName(), zip.getInputStream(entry).readAllBytes());
      }
    }
  }

  private S3Bucket bucket() throws IOException {
    return new S3Bucket(BucketAddress.parse(PLACE), server.endpoint());
  }

  private Path file() {
    return fixture.directory().resolve("bucket.zip");
  }
}
