package dev.forkline.api.admin;

import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.ProblemException;
import dev.forkline.api.http.RequestFields;
import dev.forkline.coordinator.bucket.BucketAddress;
import dev.forkline.coordinator.metadata.BackupSchedule;
import dev.forkline.core.codec.Formats;
import java.net.URI;
import java.net.URISyntaxException;
import org.jspecify.annotations.Nullable;

/** Shows and sets how the cluster backs itself up to a bucket. */
public final class BackupRoutes {
  private static final long SHORTEST_MILLIS = 10_000;
  private static final int MAX_KEPT = 10_000;
  private static final int MAX_ENDPOINT_CHARS = 512;
  private static final int MAX_PORT = 65_535;

  private BackupRoutes() {}

  public static ApiAnswer get(ApiRequest apiRequest) {
    if (!apiRequest.coordinator().catalogIsCurrent()) {
      throw new ProblemException(503, "This node cannot be sure that it knows the latest backup.");
    }
    return ApiAnswer.ok(BackupsView.of(apiRequest.coordinator()));
  }

  public static ApiAnswer put(ApiRequest apiRequest) {
    RequestFields body = apiRequest.body().only("every", "to", "keep", "endpoint");
    if (body.durationMillis("every") < SHORTEST_MILLIS) {
      throw body.wrong("every", "must be at least 10s");
    }
    var schedule =
        new BackupSchedule(
            body.text("every"),
            address(body),
            body.integer("keep", 1, MAX_KEPT),
            body.has("endpoint") ? endpoint(body) : null);
    return change(
        apiRequest,
        schedule,
        "set backups to %s%s, every %s, keeping %d"
            .formatted(
                schedule.to(),
                schedule.endpoint() == null ? "" : " at " + schedule.endpoint(),
                schedule.every(),
                schedule.keep()));
  }

  public static ApiAnswer delete(ApiRequest apiRequest) {
    return change(apiRequest, null, "turned backups to a bucket off");
  }

  private static ApiAnswer change(
      ApiRequest apiRequest, @Nullable BackupSchedule schedule, String action) {
    if (apiRequest.coordinator().format() < Formats.SIXTH) {
      throw new ProblemException(503, Formats.needsUpgrade("A backup to a bucket"));
    }
    apiRequest
        .changes()
        .makeAndNote(
            command -> apiRequest.coordinator().scheduleBackups(schedule, command), action);
    return get(apiRequest);
  }

  private static String address(RequestFields body) {
    try {
      return BucketAddress.parse(body.text("to")).toString();
    } catch (IllegalArgumentException e) {
      throw body.wrong("to", String.valueOf(e.getMessage()));
    }
  }

  private static String endpoint(RequestFields body) {
    String text = body.text("endpoint");
    if (text.length() > MAX_ENDPOINT_CHARS || !isAServersUrl(text)) {
      throw body.wrong(
          "endpoint",
          "must be an http or https URL, such as https://s3.example.com, with no user, query or fragment");
    }
    return text;
  }

  private static boolean isAServersUrl(String text) {
    try {
      var url = new URI(text);
      return ("http".equals(url.getScheme()) || "https".equals(url.getScheme()))
          && url.getHost() != null
          && url.getPort() <= MAX_PORT
          && url.getRawUserInfo() == null
          && url.getRawQuery() == null
          && url.getRawFragment() == null;
    } catch (URISyntaxException e) {
      return false;
    }
  }
}
