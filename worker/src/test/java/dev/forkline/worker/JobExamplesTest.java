package dev.forkline.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.SourceFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The shipped definitions, with only their address changed, on replies of their services' shapes.
 */
class JobExamplesTest extends Rig {
  private static final String SPLUNK_ARGS =
      "{\"search\":\"search a\",\"earliest\":\"-5m\",\"latest\":\"now\"}";

  /** Each line of {@code replies} is a status and a body. */
  private Outcome read(String example, String args, String replies) throws Exception {
    for (String secret : List.of("SPLUNK_TOKEN", "ELASTIC_KEY", "AWS_ID", "AWS_KEY")) {
      putSecret(secret, "value-of-" + secret);
    }
    var lines = new ConcurrentLinkedQueue<>(replies.lines().toList());
    server.script =
        request -> {
          String line = lines.remove();
          request.reply(Integer.parseInt(line.substring(0, 3)), line.substring(3).strip());
        };
    String text =
        Files.readString(Path.of("../examples/tools", example + ".yaml"))
            .replaceAll("(?m)^url: .*", "url: http://127.0.0.1:" + server.port());
    var reading =
        Documents.read(List.of(new SourceFile(example + ".yaml", text.getBytes(UTF_8))), null);
    assertThat(reading.problems()).isEmpty();
    Outcome outcome = leader.read(reading.documents().getFirst().source(), args);
    assertThat(lines).as("%s", outcome).isEmpty();
    return outcome;
  }

  @Test
  void splunk() throws Exception {
    String replies =
        """
        201 {"sid": "17.5"}
        204
        200 {"entry": [{"content": {"dispatchState": "DONE", "isFailed": false}}]}
        200 {"preview": false, "results": [{"host": "a"}]}
        """;
    assertThat(read("splunk", SPLUNK_ARGS, replies)).isEqualTo(success("[{\"host\":\"a\"}]"));
    assertThat(server.seen.getFirst().body()).contains("auto_cancel=60", "earliest_time=-5m");
    assertThat(server.seen.getLast().line())
        .startsWith("GET /services/search/v2/jobs/17.5/results?");
  }

  @Test
  void splunkSaysWhyAJobFailed() throws Exception {
    String replies =
        """
        201 {"sid": "17.5"}
        200 {"entry": [{"content": {"isFailed": true, "messages": [{"text": "Unknown command"}]}}]}
        """;
    assertThat(read("splunk", SPLUNK_ARGS, replies))
        .isEqualTo(new Outcome.Rejected("the job failed: Unknown command", false));
  }

  @Test
  void elasticsearchNeverPassesOffAPartOfTheResult() throws Exception {
    String args = "{\"index\":\"logs\",\"request\":{\"size\":0}}";
    String running =
        "200 {\"id\": \"Fm=\", \"is_running\": true, \"is_partial\": true, \"response\": 1}\n";
    String whole = "200 {\"is_running\": false, \"is_partial\": false, \"response\": {}}";
    String broken = "500 {\"is_running\": false, \"is_partial\": true, \"response\": 1}";

    assertThat(read("elasticsearch", args, whole)).isEqualTo(success("{}"));
    assertThat(read("elasticsearch", args, running + running + whole)).isEqualTo(success("{}"));
    assertThat(read("elasticsearch", args, running + broken)).isInstanceOf(Outcome.Rejected.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          elasticsearch   | timed out  | "response": {"timed_out": true}
          elasticsearch   | shards     | "response": {"timed_out": false, "_shards": {"failed": 1}}
          elasticsearch   | no shard   | "response": {"_shards": {"total": 0, "successful": 0, "failed": 0}}
          elasticsearch   | shards did | "response": {"_shards": {"total": 2, "successful": 1, "failed": 0}}
          elasticsearch   | clusters   | "response": {"_clusters": {"total": 2, "successful": 1, "skipped": 1}}
          splunk          | cut short  | "isFinalized": true
          splunk          | 1,000 rows | "resultCount": 1001
          splunk          | no peer    | "messages": [{"type": "INFO", "text": "a"}, {"type": "WARN", "text": "no peer"}]
          cloudwatch-logs | more rows  | "nextToken": "rest", "results": []
          """)
  void aSearchThatEndsWithAPartOfItsResultFails(String example, String reason, String fields)
      throws Exception {
    String args =
        switch (example) {
          case "elasticsearch" -> "{\"index\":\"logs\",\"request\":{}}";
          case "splunk" -> SPLUNK_ARGS;
          default -> "{\"group\":\"g\",\"query\":\"q\",\"start\":1,\"end\":2}";
        };
    String replies =
        switch (example) {
          case "elasticsearch" -> "200 {'is_running': false, 'is_partial': false, %s}";
          case "splunk" ->
              "201 {'sid': '1'}\n200 {'entry': [{'content': {'dispatchState': 'DONE', 'isFailed': false, %s}}]}";
          default -> "200 {'queryId': 'q'}\n200 {'status': 'Complete', %s}";
        };

    assertThat(read(example, args, replies.replace('\'', '"').formatted(fields)))
        .isInstanceOf(Outcome.Rejected.class)
        .asString()
        .contains(reason);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          true  | 400 {"__type": "com.amazon.coral.availability#ThrottlingException"}
          true  | 403 <ErrorResponse><Error><Code>RequestThrottled</Code></Error></ErrorResponse>
          false | 400 {"__type": "InvalidRequestException", "Message": "no table Throttling"}
          """)
  void awsThrottlesWithoutA429(boolean isThrottled, String reply) throws Exception {
    assertThat(read("athena", "{\"sql\":\"select 1\"}", reply))
        .isInstanceOf(isThrottled ? Outcome.NotApplied.class : Outcome.Rejected.class);
  }

  @Test
  void cloudWatchLogs() throws Exception {
    String replies =
        """
        200 {"queryId": "q1"}
        400 {"__type": "ThrottlingException"}
        200 {"status": "Complete", "results": [[{"field": "n", "value": "3"}]]}
        """;
    assertThat(
            read(
                "cloudwatch-logs",
                "{\"group\":\"g\",\"query\":\"q\",\"start\":1,\"end\":2}",
                replies))
        .isEqualTo(success("[[{\"field\":\"n\",\"value\":\"3\"}]]"));
    var poll = server.seen.getLast();
    assertThat(poll.body()).isEqualTo("{\"queryId\":\"q1\"}");
    assertThat(poll.headers()).containsEntry("X-Amz-Target", "Logs_20140328.GetQueryResults");
    assertThat(poll.headers().get("Authorization")).startsWith("AWS4-HMAC-SHA256");
  }

  @Test
  void athena() throws Exception {
    String replies =
        """
        200 {"QueryExecutionId": "q1"}
        200 {"QueryExecution": {"Status": {"State": "SUCCEEDED"}}}
        200 {"NextToken": "t", "ResultSet": {"Rows": [{"Data": [{"VarCharValue": "n"}]}]}}
        200 {"ResultSet": {"Rows": [{"Data": [{}]}]}}
        """;
    assertThat(read("athena", "{\"sql\":\"select n\"}", replies))
        .isEqualTo(success("[[\"n\"],[null]]"));
    assertThat(server.seen.get(2).body()).isEqualTo("{\"QueryExecutionId\":\"q1\"}");
    assertThat(server.seen.get(3).body()).contains("\"NextToken\":\"t\"");
  }
}
