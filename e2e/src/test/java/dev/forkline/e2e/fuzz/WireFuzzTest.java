package dev.forkline.e2e.fuzz;

import static dev.forkline.e2e.rig.Terse.json;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * The two formats that nodes speak, from a stranger and from a peer that has the token. No sample
 * holds an address, since a coordinator would dial a mutated one.
 */
@Tag("long")
class WireFuzzTest extends NodeFuzz {
  private static final int LINKS = 1;
  private static final int REPLICATION = 2;
  private static final byte[] NONCE = new byte[16];
  private static final byte[] GREETING = Bytes.concat(Ints.toByteArray(0x464c_5201), NONCE);

  private static final String KEY = "{namespace: 'default', id: 'w'}";
  private static final String CALL = "{shard: 1, term: 1, number: 1}";
  private static final String WRITE = "{workflow: " + KEY + ", nonce: 'n', step: 'a', item: 0}";
  private static final List<JsonNode> FROM_WORKERS =
      List.of(
          json("['Heartbeat', {clockMillis: 1, draining: true, openCalls: 0}]"),
          json("['Exited', {worker: {name: 'w9', incarnation: 'i'}}]"),
          json(
              "['Report', {message: ['ReadEnded', {call: %s, outcome: ['Rejected', {reason: 'r'}]}]}]",
              CALL),
          json(
              "['Report', {message: ['ReadDropped', {call: %s, outcome: ['NotSent', {}]}]}]", CALL),
          json("['Report', {message: ['WriteOpen', {call: %s, write: %s}]}]", CALL, WRITE),
          json(
              "['Report', {message: ['WriteEnded', {call: %s, write: %s, outcome: ['Unknown', {reason: 'r'}]}]}]",
              CALL, WRITE),
          json("['Report', {message: ['Holding', {shard: 1, term: 1, reads: [], open: []}]}]"));
  private static final List<JsonNode> REQUESTS =
      List.of(
          json(
              "['Get', {key: %s, fromStep: 0, waitMillis: 1, whileStatus: 'RUNNING', afterSteps: 1}]",
              KEY),
          json("['Cancel', {key: %s, by: 'a'}]", KEY),
          json("['Resolve', {key: %s, step: 'a', attempt: 1, force: true, by: 'a'}]", KEY),
          json("['Decide', {key: %s, step: 'a', approved: true, comment: '', by: 'a'}]", KEY),
          json("['Resume', {key: %s, by: 'a'}]", KEY));

  /** By the number of their kind. Every term is long over. */
  private static final Map<Integer, JsonNode> FROM_REPLICAS =
      Map.of(
          5,
              json(
                  "{invite: false, asker: {id: 'x', incarnation: 1, whole: false, leads: false, term: 0, last: {term: 0, index: 0}, roster: {current: [], previous: []}}}"),
          6, json("{incarnation: 1, bound: {}}"),
          7, json("{term: 0, transfer: 1, manifest: {position: {term: 0, index: 0}, files: []}}"),
          9, json("{nextIndex: 1}"));

  private static byte[] frame(byte[] content) {
    return Bytes.concat(Ints.toByteArray(content.length), content);
  }

  private static byte[] hello(String role) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var out = new DataOutputStream(bytes);
    out.writeInt(0x466b4c6e);
    out.writeInt(1);
    out.write(NONCE);
    for (String field : List.of("fuzzer-" + role, role, "zone", "incarnation")) {
      out.writeUTF(field);
    }
    out.writeInt(Formats.NEWEST);
    return bytes.toByteArray();
  }

  private byte[] sign(byte[]... parts) {
    return Hashing.hmacSha256(cluster.token().getBytes(UTF_8))
        .hashBytes(Bytes.concat(parts))
        .asBytes();
  }

  private void sendOnLink(String role, byte[] message) throws IOException {
    try (Socket socket = connect(LINKS)) {
      var in = new DataInputStream(socket.getInputStream());
      byte[] own = hello(role);
      byte[] theirs = in.readNBytes(in.readInt());
      socket
          .getOutputStream()
          .write(Bytes.concat(frame(own), frame(sign("DIALER".getBytes(UTF_8), own, theirs))));
      assertThat(in.readNBytes(in.readInt()))
          .isEqualTo(sign("LISTENER".getBytes(UTF_8), own, theirs));
      exchange(socket, frame(message), Integer.MAX_VALUE);
    } catch (IOException e) {
      throw new IOException(mutator.blame("Before or at a " + role + "'s message", message), e);
    }
  }

  @Test
  void greetingsOfAStranger() throws IOException {
    List<byte[]> greetings =
        List.of(
            Bytes.concat(frame(hello("WORKER")), frame(new byte[32])),
            Bytes.concat(GREETING, new byte[32]));
    for (int round = 0; round < Mutator.rounds(3_000); round++) {
      try (Socket socket = connect(mutator.pick(List.of(0, LINKS, REPLICATION)))) {
        exchange(socket, mutator.bytes(mutator.pick(greetings)), Integer.MAX_VALUE);
      }
    }
  }

  @Test
  void messagesOfAWorker() throws IOException {
    for (int round = 0; round < Mutator.rounds(3_000); round++) {
      sendOnLink("WORKER", mutator.either(mutator.pick(FROM_WORKERS), Codec::encode));
    }
  }

  @Test
  void messagesOfACoordinator() throws IOException {
    // A workflow for the requests to meet, in a shard that c0 leads.
    String runbook = runbook("steps: [{id: 'a', wait: '1ms'}]");
    List<String> ids = Stream.generate(() -> start(runbook).id()).limit(12).toList();
    for (int round = 0; round < Mutator.rounds(3_000); round++) {
      JsonNode request =
          json(mutator.pick(REQUESTS).toString().replace("\"w\"", "'" + mutator.pick(ids) + "'"));
      JsonNode frame = json("['Ask', {id: 1, question: 'request'}]");
      ((ObjectNode) frame.path(1))
          .set("body", BinaryNode.valueOf(mutator.either(request, Codec::encode)));
      byte[] message = Codec.encode(frame);
      sendOnLink("COORDINATOR", round % 4 == 0 ? mutator.bytes(message) : message);
    }
  }

  @Test
  void messagesOfAReplica() throws IOException {
    String id = api.ask("GET", "/v1/cluster", "").json().path("cluster_id").asText();
    byte[] node = (id + "/c0").getBytes(UTF_8);
    for (int round = 0; round < Mutator.rounds(3_000); round++) {
      int kind = mutator.pick(List.of(0, 1, 2, 3, 4, 5, 6, 7, 9));
      JsonNode sample = FROM_REPLICAS.getOrDefault(kind, json("{}"));
      byte[] content = mutator.either(sample, tree -> tree.toString().getBytes(UTF_8));
      byte[] message = Bytes.concat(Ints.toByteArray(1), new byte[] {(byte) kind}, frame(content));
      try (Socket socket = connect(REPLICATION)) {
        socket.getOutputStream().write(GREETING);
        byte[] theirs = Arrays.copyOfRange(socket.getInputStream().readNBytes(20), 4, 20);
        assertThat(socket.getInputStream().readNBytes(32))
            .isEqualTo(sign(new byte[] {0}, NONCE, theirs, node));
        socket.getOutputStream().write(sign(new byte[] {1}, theirs, NONCE, node));
        exchange(socket, round % 7 == 0 ? mutator.bytes(message) : message, Integer.MAX_VALUE);
      }
    }
  }
}
