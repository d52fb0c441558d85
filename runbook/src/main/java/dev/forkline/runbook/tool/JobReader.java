package dev.forkline.runbook.tool;

import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.tool.Endpoint.OnReply;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a tool's {@code job}. */
final class JobReader {
  private static final List<String> FIELDS =
      List.of("id", "poll", "every", "done", "failed", "fetch", "cancel");
  private static final List<String> OF_A_REQUEST =
      List.of("method", "path", "query", "headers", "body", "form");
  private static final long MIN_EVERY_MILLIS = 10;

  private JobReader() {}

  /** {@code submit} is the tool's own request. Null if there is no job, or it lacks a part. */
  static @Nullable Job read(Field tool, Endpoint submit, boolean deduplicates) {
    Field job = tool.get("job");
    if (!job.object(FIELDS)) {
      return null;
    }
    if (!job.get("fetch").present()) {
      tool.forbid("needs a \"fetch\" in the tool's job", "pages");
    }
    OnReply id = bare(job.required("id", "Pick it from the submit's reply, such as id: body.sid."));
    OnReply done =
        bare(
            job.required(
                "done", "Say when a poll's reply means success, such as done: body.done."));
    OnReply failed = bare(job.get("failed"));
    Endpoint poll =
        request(tool, job.required("poll", "Give the request that asks about the job."), submit);
    Endpoint fetch = request(tool, job.get("fetch"), submit);
    Endpoint cancel = request(tool, job.get("cancel"), submit);
    long every = everyMillis(job.get("every"));
    return id == null || done == null || poll == null
        ? null
        : new Job(id, poll, done, failed, fetch, cancel, every, deduplicates);
  }

  private static long everyMillis(Field field) {
    long millis = field.millis(0);
    if (field.node().isTextual()) {
      field.expect(millis >= MIN_EVERY_MILLIS, "at least 10ms", "Lengthen it.");
    }
    return millis;
  }

  private static @Nullable OnReply bare(Field field) {
    return EndpointReader.onReply(field, true);
  }

  private static @Nullable Endpoint request(Field tool, Field request, Endpoint submit) {
    return request.object(OF_A_REQUEST) ? EndpointReader.ofJob(tool, request, submit) : null;
  }
}
