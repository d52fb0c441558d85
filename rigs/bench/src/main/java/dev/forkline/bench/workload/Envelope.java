package dev.forkline.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * The shape and size of a real server's reply. The answer is in its first row, where the tool's
 * {@code output} finds it, and no step uses the other rows.
 */
public enum Envelope {
  @JsonProperty("prometheus")
  PROMETHEUS(
      "body.data.result[0].metric",
      "{'status':'success','data':{'resultType':'vector','result':[{'metric':",
      ",'value':[1700000000.123,'1']}",
      ",{'metric':{'container':'app','instance':'10.0.%2$d.7:8080','job':'kubelet','namespace':'prod',"
          + "'pod':'app-%1$s'},'value':[1700000000.123,'0.%2$d']}",
      "]}}",
      400,
      8_000),
  @JsonProperty("loki")
  LOKI(
      "body.data.result[0].stream",
      "{'status':'success','data':{'resultType':'streams','result':[{'stream':",
      ",'values':[['1700000000000000000','level=info msg=started']",
      ",['1700000000%2$03d000000','level=error msg=\\'upstream request failed\\' trace=%1$s took=%2$dms']",
      "]}]}}",
      2_000,
      40_000),
  @JsonProperty("kubernetes")
  KUBERNETES(
      "body.items[0].metadata",
      "{'kind':'List','apiVersion':'v1','items':[{'metadata':",
      "}",
      ",{'metadata':{'name':'app-%1$s','namespace':'prod','resourceVersion':'48%2$d','labels':"
          + "{'app':'app','tier':'web'}},'spec':{'containers':[{'name':'app','image':'app:1.%2$d',"
          + "'ports':[{'containerPort':8080}],'resources':{'limits':{'cpu':'2','memory':'1Gi'}}}]},"
          + "'status':{'phase':'Running','conditions':[{'type':'Ready','status':'True'}]}}",
      "]}",
      3_000,
      30_000);

  private final String output;
  private final String head;
  private final String restOfFirstRow;
  private final String tail;
  private final int leastBytes;
  private final int mostBytes;

  @SuppressWarnings("ImmutableEnumChecker") // Filled in the constructor, and only read after it.
  private final List<byte[]> rows;

  Envelope(
      String output,
      String head,
      String restOfFirstRow,
      String row,
      String tail,
      int leastBytes,
      int mostBytes) {
    this.output = output;
    this.head = head.replace('\'', '"');
    this.restOfFirstRow = restOfFirstRow.replace('\'', '"');
    this.tail = tail;
    this.leastBytes = leastBytes;
    this.mostBytes = mostBytes;
    var form = row.replace('\'', '"');
    rows =
        IntStream.range(0, 2_000)
            .mapToObj(new Draw(0)::and)
            .map(
                draw ->
                    String.format(Locale.ROOT, form, draw.hex(14), draw.below(250)).getBytes(UTF_8))
            .toList();
  }

  /** The expression that takes the answer out again. */
  String output() {
    return output;
  }

  byte[] around(byte[] answer, Draw draw) {
    int size = answer.length + draw.size(leastBytes, mostBytes);
    var body = new ByteArrayOutputStream(size + 2 * rows.getFirst().length);
    body.writeBytes(head.getBytes(UTF_8));
    body.writeBytes(answer);
    body.writeBytes(restOfFirstRow.getBytes(UTF_8));
    for (int row = draw.and("start").below(rows.size()); body.size() < size; row++) {
      body.writeBytes(rows.get(row % rows.size()));
    }
    body.writeBytes(tail.getBytes(UTF_8));
    return body.toByteArray();
  }
}
