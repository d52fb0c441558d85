package dev.forkline.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

/** A client's first try is served after its second, and after a later change. */
class LateCopiesTest {
  private static final Rig RIG = Rig.shared();
  private static final String[] FIRST = {"Forkline-Request", "0123456789abcdef"};
  private static final String[] SECOND = {"Forkline-Request", "0123456789abcdef; again"};

  private final Client team = RIG.namespace();

  @Test
  void aReleaseDoesNotLiftALaterHold() {
    team.put("/hold", "{}").expect(200);
    team.send("DELETE", "/hold", "", SECOND).expect(200);
    team.put("/hold", "{'reason': 'again'}").expect(200);

    team.send("DELETE", "/hold", "", FIRST).expect(200);

    assertThat(team.get("/controls").expect(200).get("holds")).hasSize(1);
  }

  @Test
  void aDefinitionThatChangedNothingDoesNotUndoALaterOne() {
    String old = "effect: write\nurl: " + RIG.tools.url("/page");
    team.put("/tools/page", old, SECOND).expect(200);
    team.put("/tools/page", old + "/mended").expect(200);

    team.put("/tools/page", old, FIRST).expect(200);

    assertThat(team.get("/tools/page").expect(200).at("/document/url").asText())
        .endsWith("/mended");
  }

  @Test
  void anApplyDoesNotUndoALaterOne() {
    String tool =
        "{'documents': [{'kind': 'tool', 'name': 'new', 'effect': 'write', 'url': '%s'}]}";
    String old = tool.formatted(RIG.tools.url("/wrong")).replace('\'', '"');
    team.send("POST", "/apply", old, SECOND).expect(200);
    team.post("/apply", tool.formatted(RIG.tools.url("/mended"))).expect(200);

    team.send("POST", "/apply", old, FIRST).expect(200);

    assertThat(team.get("/tools/new").expect(200).at("/document/url").asText()).endsWith("/mended");
  }

  @Test
  void aDeletionThatWasRefusedDoesNotUndoALaterDefinition() {
    team.send("DELETE", "/tools/new", "", SECOND).expect(404);
    team.put("/tools/new", "effect: write\nurl: " + RIG.tools.url("/page")).expect(201);

    team.send("DELETE", "/tools/new", "", FIRST).expect(409);

    team.get("/tools/new").expect(200);
  }

  @Test
  void aThirdTryIsRefusedAsTheSecondWas() {
    team.send("DELETE", "/tools/new", "", SECOND).expect(404);
    team.send("DELETE", "/tools/new", "", SECOND).expect(404);
  }

  @Test
  void aRunbookThatLackedItsToolDoesNotUndoALaterOne() {
    String old = "steps: [{id: old, tool: new}]";
    team.put("/runbooks/triage", old, SECOND).expect(400);
    team.put("/tools/new", "effect: read\nurl: " + RIG.tools.url("/echo")).expect(201);
    team.put("/runbooks/triage", "steps: [{id: later, tool: new}]").expect(201);

    team.put("/runbooks/triage", old, FIRST).expect(409);

    assertThat(team.get("/runbooks/triage").expect(200).at("/document/steps/0/id").asText())
        .isEqualTo("later");
  }

  @Test
  void aChangeThatLackedItsNamespaceIsNotMadeOnceThatExists() {
    Client later = team.under("-later");
    later.put("/hold", "{}", SECOND).expect(404);
    later.put("", "{}").expect(201);

    later.put("/hold", "{}", FIRST).expect(409);

    assertThat(later.get("/controls").expect(200).get("holds")).isEmpty();
  }

  @Test
  void aNamespaceThatWasInUseIsNotDeletedOnceItIsIdle() {
    team.put("/runbooks/nap", "steps: [{id: nap, wait: 1h}]").expect(201);
    team.put("/workflows/open", "{'runbook': 'nap'}").expect(201);
    team.send("DELETE", "", "", SECOND).expect(409);
    team.post("/workflows/open/cancel", "{}").expect(200);

    team.send("DELETE", "", "", FIRST).expect(409);

    team.put("/workflows/next", "{'runbook': 'nap'}").expect(201);
  }

  @Test
  void aChangeThatWasMadeIsNotReportedAsRefused() {
    String calling = "steps: [{id: look, tool: echo}]";
    team.put("/runbooks/triage", calling, FIRST).expect(201);
    team.send("DELETE", "/runbooks/triage", "").expect(204);
    team.send("DELETE", "/tools/echo", "").expect(204);

    team.put("/runbooks/triage", calling, SECOND).expect(503);
  }

  @Test
  void aChangeWhoseSenderHungUpBeforeItWasReadIsNotMade() throws Exception {
    team.put("/runbooks/nap", "steps: [{id: nap, wait: 1h}]").expect(201);

    sendToAPausedNodeAndHangUp(
        head("PUT", "/workflows/late")
            + "Forkline-Request: 0123456789abcdef\r\nContent-Length: 17\r\n\r\n{\"runbook\":\"nap\"}");

    team.run("later", "nap");
    team.get("/workflows/late").expect(404);
  }

  @Test
  void norIsAnAdminsChangeThatHasNoId() throws Exception {
    team.put("/runbooks/nap", "steps: [{id: nap, wait: 1h}]").expect(201);
    team.put("/hold", "{}").expect(200);

    sendToAPausedNodeAndHangUp(head("DELETE", "/hold") + "\r\n");

    team.put("/runbooks/later", "steps: [{id: nap, wait: 1h}]").expect(201);
    team.run("later", "nap");
    assertThat(team.get("/controls").expect(200).get("holds")).hasSize(1);
  }

  private String head(String method, String path) {
    return "%s %s%s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n"
        .formatted(method, URI.create(team.base()).getPath(), path, Rig.ROOT_TOKEN);
  }

  private void sendToAPausedNodeAndHangUp(String late) throws Exception {
    var loops = new LinkedBlockingQueue<Thread>();
    var hungUp = new CompletableFuture<Boolean>();
    // The first request holds the connection's thread, as a pause of the node would.
    RIG.leader =
        request -> {
          if (request.key().id().startsWith("loop")) {
            loops.add(Thread.currentThread());
          }
          if (request.key().id().equals("loop-pause")) {
            hungUp.join();
          }
          return null;
        };
    var sockets = new ArrayList<Socket>();
    try {
      // Any other client of the shared node takes a turn of the event loops, so ask for each one's.
      var byLoop = new HashMap<Thread, Socket>();
      Socket first;
      Thread loop;
      do {
        sockets.add(connected());
        loop = loops.take();
        first = byLoop.putIfAbsent(loop, sockets.getLast());
      } while (first == null);
      first
          .getOutputStream()
          .write((head("GET", "/workflows/loop-pause") + "\r\n").getBytes(UTF_8));
      assertThat(loops.take())
          .isSameAs(loop)
          .extracting(Thread::getName)
          .asString()
          .contains("eventloop");
      Socket onThatLoop = sockets.getLast();
      onThatLoop.getOutputStream().write(late.getBytes(UTF_8));
      onThatLoop.shutdownOutput();
      hungUp.complete(true);
      assertThat(onThatLoop.getInputStream().readAllBytes()).isEmpty();
    } finally {
      hungUp.complete(true);
      RIG.leader = _ -> null;
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  /** One that has had an answer, and so has its event loop. */
  private Socket connected() throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), RIG.port);
    socket.getOutputStream().write((head("GET", "/workflows/loop") + "\r\n").getBytes(UTF_8));
    for (int next = 0; next != '}'; ) {
      next = socket.getInputStream().read();
      assertThat(next).isNotNegative();
    }
    return socket;
  }

  @Test
  void anIdThatIsUsedForAnotherRequestOrByAnotherTokenHidesNothing() {
    Client other = team.as(team.base().replaceAll(".*/", "") + "-other", "admin");
    other.put("/hold", "{}", FIRST).expect(200);
    team.send("DELETE", "/hold", "", FIRST).expect(200);
    team.put("/hold", "{}", FIRST).expect(200);

    assertThat(
            team.put("/hold", "{'reason': 'new'}", FIRST)
                .expect(200)
                .at("/holds/0/reason")
                .asText())
        .isEqualTo("new");
  }
}
