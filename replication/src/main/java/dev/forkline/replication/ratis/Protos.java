package dev.forkline.replication.ratis;

import dev.forkline.replication.Member;
import dev.forkline.replication.recovery.Position;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.protocol.TermIndex;

/** Converts between Ratis's types and ours. */
public final class Protos {
  private Protos() {}

  /** Ratis leaves the field out for an empty log, which then reads as term 0. */
  public static Position position(TermIndexProto entry) {
    return entry.getTerm() == 0 ? Position.EMPTY : new Position(entry.getTerm(), entry.getIndex());
  }

  static Position position(TermIndex entry) {
    return new Position(entry.getTerm(), entry.getIndex());
  }

  static TermIndex termIndex(Position position) {
    return TermIndex.valueOf(position.term(), position.index());
  }

  static Member member(RaftPeer peer) {
    return new Member(peer.getId().toString(), peer.getAddress());
  }

  static List<Member> members(Collection<RaftPeer> peers) {
    return peers.stream().map(Protos::member).sorted(Comparator.comparing(Member::id)).toList();
  }

  static List<RaftPeer> peers(List<Member> members) {
    return members.stream()
        .map(
            member -> RaftPeer.newBuilder().setId(member.id()).setAddress(member.address()).build())
        .toList();
  }
}
