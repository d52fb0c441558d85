package dev.forkline.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.core.codec.Codec;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class OrderPackerTest {
  private static final WorkflowKey WORKFLOW = new WorkflowKey("default", "inc-1");
  private static final Json ARGS = text("a".repeat(1_000));

  private final OrderPacker packer = new OrderPacker();

  @Test
  void argumentsTravelOnceAndADefinitionOnlyTheFirstTime() {
    ToWorker read = read(text("t".repeat(1_000)));
    assertThat(Codec.encode(packer.pack(read)).length).isBetween(2_000, 2_500);
    assertThat(Codec.encode(packer.pack(read)).length).isBetween(1_000, 1_500);
  }

  @Test
  void everyOrderComesOutAsItWentInWithMoreToolsThanSlots() {
    var unpacker = new OrderUnpacker();
    var random = new Random(1);
    for (int i = 0; i < 20_000; i++) {
      Json tool = text("tool " + random.nextInt(2 * OrderPacker.SLOTS));
      ToWorker order =
          switch (random.nextInt(3)) {
            case 0 -> read(tool);
            case 1 -> new ToWorker.Warm(tool);
            default -> new ToWorker.Release(call(tool), new WriteId(WORKFLOW, "n", "page", 0), i);
          };
      Downlink packed = i % 10 == 0 ? OrderPacker.packAlone(order) : packer.pack(order);
      var arrived = (Downlink.Packed) Codec.decode(Codec.encode(packed), Downlink.class);
      assertThat(unpacker.unpack(arrived)).isEqualTo(order);
    }
  }

  /** A pool's worker of 0.3 refuses a tool with that field. */
  @Test
  void noWorkerIsSentAToolsSettle() {
    Json plain = Json.parse("{\"name\":\"page\",\"body\":{\"z\":1,\"settle\":2}}");
    Json checked = Json.inOrder(((ObjectNode) plain.tree()).put("settle", "a check"));
    var write = new WriteId(WORKFLOW, "n", "page", 0);
    var unpacker = new OrderUnpacker();
    for (ToWorker order :
        List.of(
            new ToWorker.Release(call(checked), write, 0),
            new ToWorker.StageWrite(call(checked), write),
            new ToWorker.Warm(checked))) {
      for (Downlink packed : List.of(packer.pack(order), OrderPacker.packAlone(order))) {
        assertThat(unpacker.unpack((Downlink.Packed) packed))
            .isEqualTo(order.withDefinition(plain));
      }
    }
  }

  private static ToWorker read(Json tool) {
    return new ToWorker.Read(call(tool), new Version(WORKFLOW, "n", 0, 0, "t", ARGS, -1));
  }

  private static ToolCall call(Json tool) {
    return new ToolCall(new CallId(0, 1, 1), WORKFLOW, "logs", tool, ARGS, false, null, null);
  }

  private static Json text(String text) {
    return Json.parse('"' + text + '"');
  }
}
