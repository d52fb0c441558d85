package dev.forkline.replication.ratis;

import dev.forkline.replication.Member;
import dev.forkline.replication.disk.ReplicaSnapshots;
import dev.forkline.replication.wire.Message;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/** Ratis's way out to its peers: elections go through the owner, and entries through a Sender. */
public final class Transport implements ServerFactory, RaftServerRpc {
  private static final String KEY = "forkline.transport";

  /** Ratis makes one of these from its name. */
  public static final class Type implements RpcType {
    @Override
    public String name() {
      return Type.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
      return parameters.getNonNull(KEY, Transport.class);
    }
  }

  private final Owner owner;
  private final ReplicaSnapshots snapshots;
  private final LogRetention backlog;
  private final Map<String, Member> peers = new ConcurrentHashMap<>();
  private final Map<String, Sender> senders = new ConcurrentHashMap<>();

  Transport(Owner owner, ReplicaSnapshots snapshots, LogRetention backlog) {
    this.backlog = backlog;
    this.owner = owner;
    this.snapshots = snapshots;
  }

  Parameters asParameters() {
    var parameters = new Parameters();
    parameters.put(KEY, this, Transport.class);
    return parameters;
  }

  Collection<Sender> senders() {
    return senders.values().stream().filter(Sender::isRunning).toList();
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
    var sender =
        new Sender(
            server, leader, follower, owner, snapshots, backlog, () -> heldByTheStaying(server));
    senders.put(follower.getId().toString(), sender);
    return sender;
  }

  /** The last index that a majority of those who are members after any open change has synced. */
  private long heldByTheStaying(RaftServer.Division leader) {
    long[] synced =
        leader.getRaftConf().getCurrentPeers().stream()
            .mapToLong(peer -> syncedBy(peer.getId(), leader))
            .sorted()
            .toArray();
    return synced[(synced.length - 1) / 2];
  }

  private long syncedBy(RaftPeerId member, RaftServer.Division leader) {
    if (member.equals(leader.getId())) {
      return leader.getRaftLog().getFlushIndex();
    }
    Sender sender = senders.get(member.toString());
    return sender == null ? -1 : sender.getFollower().getMatchIndex();
  }

  /**
   * The reply leaves out the voter's last entry, or Ratis would ignore a voter with an empty log
   * even when it is bound. It leaves out the order to shut down, too: only the host removes a
   * replica.
   */
  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    Message.Ballot ballot = owner.askForVote(addressee(request.getServerRequest()), request);
    return RequestVoteReplyProto.newBuilder()
        .setServerReply(replyTo(request.getServerRequest(), ballot.granted()))
        .setTerm(ballot.term())
        .build();
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    var reply = owner.call(addressee(request.getServerRequest()), new Message.TakeOver(request));
    return StartLeaderElectionReplyProto.newBuilder()
        .setServerReply(replyTo(request.getServerRequest(), reply instanceof Message.Done))
        .build();
  }

  private Member addressee(RaftRpcRequestProto request) {
    return Objects.requireNonNull(peers.get(request.getReplyId().toStringUtf8()));
  }

  private static RaftRpcReplyProto.Builder replyTo(RaftRpcRequestProto request, boolean success) {
    return RaftRpcReplyProto.newBuilder()
        .setRequestorId(request.getRequestorId())
        .setReplyId(request.getReplyId())
        .setRaftGroupId(request.getRaftGroupId())
        .setSuccess(success);
  }

  @Override
  public void addRaftPeers(Collection<RaftPeer> added) {
    Protos.members(added).forEach(member -> peers.put(member.id(), member));
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
    throw new UnsupportedOperationException("a Sender sends entries itself");
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
    throw new UnsupportedOperationException("a Sender sends snapshots itself");
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new Type();
  }

  /** Ratis only prints it. The host listens, for all its replicas. */
  @Override
  public InetSocketAddress getInetSocketAddress() {
    return InetSocketAddress.createUnresolved("localhost", 0);
  }

  @Override
  public void handleException(RaftPeerId peer, Exception e, boolean reconnect) {}

  @Override
  public void start() {}

  @Override
  public void close() {}
}
