package dev.forkline.core.shard.term;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.forkline.core.port.SealKey;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.BiPredicate;

/**
 * Makes and checks the {@link CallId.Seal seals} that bind a call to its worker and its subject.
 */
public record Seals(Context context) {
  public CallId nextRead(WorkerId worker, Version version, Json tool) {
    CallId call = context.nextCall();
    if (keys().isEmpty()) {
      return call;
    }
    SealKey key = keys().getFirst();
    String namespace = version.workflow().namespace();
    return call.sealed(
        ofVersion(key, call, worker, version), ofPlace(key, call, worker, namespace, tool));
  }

  public CallId nextWrite(WorkerId worker, WriteId write) {
    CallId call = context.nextCall();
    return keys().isEmpty()
        ? call
        : call.sealed(ofWrite(keys().getFirst(), call, worker, write), 0);
  }

  public boolean vouchFor(WorkerId worker, FromWorker.HeldRead read) {
    CallId call = read.call();
    return holds(
        call, (key, seal) -> seal.subject() == ofVersion(key, call, worker, read.version()));
  }

  public boolean vouchFor(WorkerId worker, FromWorker.OpenRead read) {
    CallId call = read.call();
    // A read from before the upgrade still fills its tool, and its worker has the cluster's token.
    return (call.seal() == null && worker.token() == null)
        || holds(
            call,
            (key, seal) ->
                seal.place() == ofPlace(key, call, worker, read.namespace(), read.tool()));
  }

  public boolean vouchFor(WorkerId worker, CallId call, WriteId write) {
    return holds(call, (key, seal) -> seal.subject() == ofWrite(key, call, worker, write));
  }

  /** Until the fourth format no call has a seal, and every worker has the cluster's token. */
  private boolean holds(CallId call, BiPredicate<SealKey, CallId.Seal> fits) {
    CallId.Seal seal = call.seal();
    return keys().isEmpty()
        || (seal != null && keys().stream().anyMatch(key -> fits.test(key, seal)));
  }

  private List<SealKey> keys() {
    return context.node.workers().sealKeys();
  }

  private static long ofVersion(SealKey key, CallId call, WorkerId worker, Version version) {
    var workflow = version.workflow();
    return begin(
            key,
            call,
            worker,
            "read",
            workflow.namespace(),
            workflow.id(),
            version.nonce(),
            version.tool())
        .putInt(version.step())
        .putInt(version.round())
        .putInt(version.after())
        .putBytes(version.args().bytes())
        .hash()
        .asLong();
  }

  private static long ofPlace(
      SealKey key, CallId call, WorkerId worker, String namespace, Json tool) {
    return begin(key, call, worker, "place", namespace, tool.digest()).hash().asLong();
  }

  private static long ofWrite(SealKey key, CallId call, WorkerId worker, WriteId write) {
    var workflow = write.workflow();
    return begin(
            key,
            call,
            worker,
            "write",
            workflow.namespace(),
            workflow.id(),
            write.nonce(),
            write.step())
        .putInt(write.item())
        .hash()
        .asLong();
  }

  private static Hasher begin(SealKey key, CallId call, WorkerId worker, String... subject) {
    Hasher mac = Hashing.sipHash24(key.high(), key.low()).newHasher();
    mac.putInt(call.shard()).putLong(call.term()).putLong(call.number());
    put(mac, worker.name(), worker.incarnation(), worker.token() == null ? "" : worker.token());
    put(mac, subject);
    return mac;
  }

  /** With their lengths, so that no two lists of texts run together alike. */
  private static void put(Hasher mac, String... texts) {
    for (String text : texts) {
      byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
      mac.putInt(bytes.length).putBytes(bytes);
    }
  }
}
