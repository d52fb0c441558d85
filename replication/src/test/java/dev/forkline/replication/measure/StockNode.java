package dev.forkline.replication.measure;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.netty.NettyConfigKeys;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.GroupManagementRequest;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.rpc.SupportedRpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** A node for {@link RoundCost} on one of Ratis's own transports, with the same log settings. */
final class StockNode extends BaseStateMachine {
  private static final ClientId CLIENT = ClientId.randomId();
  private final Load load;
  private final int group;

  private StockNode(Load load, RaftGroupId id) {
    this.load = load;
    group = (int) id.getUuid().getLeastSignificantBits();
  }

  static final class Grpc {
    public static void main(String[] args) throws IOException {
      run(SupportedRpcType.GRPC, args);
    }
  }

  static final class Netty {
    public static void main(String[] args) throws IOException {
      run(SupportedRpcType.NETTY, args);
    }
  }

  private static void run(SupportedRpcType rpc, String[] args) throws IOException {
    int node = Integer.parseInt(args[0]);
    int port = Integer.parseInt(args[2]);
    var peers =
        IntStream.range(0, 3)
            .mapToObj(
                n ->
                    RaftPeer.newBuilder()
                        .setId("n" + n)
                        .setAddress("127.0.0.1:" + (port + n))
                        .build())
            .toList();
    var p = new RaftProperties();
    RaftConfigKeys.Rpc.setType(p, rpc);
    GrpcConfigKeys.Server.setHost(p, "127.0.0.1");
    GrpcConfigKeys.Server.setPort(p, port + node);
    NettyConfigKeys.Server.setHost(p, "127.0.0.1");
    NettyConfigKeys.Server.setPort(p, port + node);
    RaftServerConfigKeys.setStorageDir(p, List.of(Path.of(args[1], "n" + node).toFile()));
    RaftServerConfigKeys.Rpc.setTimeoutMin(p, TimeDuration.valueOf(500, MILLISECONDS));
    RaftServerConfigKeys.Rpc.setTimeoutMax(p, TimeDuration.valueOf(750, MILLISECONDS));
    RaftServerConfigKeys.RetryCache.setExpiryTime(p, TimeDuration.ONE_SECOND);
    Log.setSegmentSizeMax(p, SizeInBytes.valueOf("2MB"));
    Log.setPreallocatedSize(p, SizeInBytes.valueOf("2MB"));
    Log.setSegmentCacheNumMax(p, 1);
    Log.setLogMetadataEnabled(p, false);
    var load = new Load();
    var server =
        RaftServer.newBuilder()
            .setServerId(peers.get(node).getId())
            .setProperties(p)
            .setStateMachineRegistry(id -> new StockNode(load, id))
            .build();
    server.start();
    for (int g = 0; g < RoundCost.GROUPS; g++) {
      var members = RaftGroup.valueOf(RaftGroupId.valueOf(new UUID(1, g)), peers);
      server.groupManagement(
          GroupManagementRequest.newAdd(CLIENT, server.getId(), g, members, true));
    }
    load.run(Integer.parseInt(args[3]));
  }

  @Override
  public void notifyLeaderReady() {
    load.leading(group, this::append);
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pending) {
    load.deposed(group);
  }

  private CompletableFuture<?> append(byte[] entry) {
    try {
      var division = (RaftClientAsynchronousProtocol) getServer().join().getDivision(getGroupId());
      return division.submitClientRequestAsync(
          RaftClientRequest.newBuilder()
              .setClientId(CLIENT)
              .setServerId(getId())
              .setGroupId(getGroupId())
              .setCallId(CallId.getAndIncrement())
              .setType(RaftClientRequest.writeRequestType())
              .setMessage(Message.valueOf(ByteString.copyFrom(entry)))
              .build());
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    updateLastAppliedTermIndex(
        transaction.getLogEntry().getTerm(), transaction.getLogEntry().getIndex());
    return CompletableFuture.completedFuture(Message.EMPTY);
  }
}
