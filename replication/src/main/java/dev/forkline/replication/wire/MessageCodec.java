package dev.forkline.replication.wire;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.forkline.replication.wire.Message.Append;
import dev.forkline.replication.wire.Message.Appended;
import dev.forkline.replication.wire.Message.Chunk;
import dev.forkline.replication.wire.Message.TakeOver;
import dev.forkline.replication.wire.Message.Vote;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/** A message is its kind in one byte, then its fields: binary if it is frequent, otherwise JSON. */
final class MessageCodec {
  private static final int MAX_BYTES = 16 << 20;
  private static final ObjectMapper JSON = new ObjectMapper();

  /** A kind's number is its place here, so add at the end only. */
  private static final List<Class<? extends Message>> KINDS =
      List.of(
          Append.class,
          Appended.class,
          Vote.class,
          TakeOver.class,
          Chunk.class,
          Message.Probe.class,
          Message.Resume.class,
          Message.Install.class,
          Message.Reassign.class,
          Message.Mismatch.class,
          Message.Outdated.class,
          Message.Busy.class,
          Message.Ballot.class,
          Message.Report.class,
          Message.Done.class,
          Message.Recovering.class,
          Message.Absent.class,
          Message.Failed.class,
          Message.Offer.class,
          Message.Leaving.class,
          Message.Ticket.class,
          Message.Leave.class,
          Message.ReportWithFarewell.class,
          Message.CheckIn.class,
          Message.ShowMark.class);

  private MessageCodec() {}

  static void write(Message message, DataOutputStream out) throws IOException {
    out.writeByte(KINDS.indexOf(message.getClass()));
    switch (message) {
      case Append append -> {
        out.writeInt(append.raft().getSerializedSize());
        append.raft().writeTo(out);
      }
      case Appended appended -> out.writeLong(appended.syncedIndex());
      case Vote vote -> write(vote.raft().toByteArray(), out);
      case TakeOver takeOver -> write(takeOver.raft().toByteArray(), out);
      case Chunk chunk -> {
        out.writeLong(chunk.transfer());
        out.writeUTF(chunk.file());
        out.writeLong(chunk.offset());
        write(chunk.data(), out);
      }
      default -> write(JSON.writeValueAsBytes(message), out);
    }
    out.flush();
  }

  private static void write(byte[] bytes, DataOutputStream out) throws IOException {
    out.writeInt(bytes.length);
    out.write(bytes);
  }

  static Message read(DataInputStream in) throws IOException {
    int kind = in.readUnsignedByte();
    if (kind >= KINDS.size()) {
      throw new IOException("unknown kind of message: " + kind);
    }
    return switch (kind) {
      case 0 -> {
        // Entries point into the received bytes, which saves copying each.
        var input = UnsafeByteOperations.unsafeWrap(bytes(in)).newCodedInput();
        input.enableAliasing(true);
        yield new Append(AppendEntriesRequestProto.parseFrom(input));
      }
      case 1 -> new Appended(in.readLong());
      case 2 -> new Vote(RequestVoteRequestProto.parseFrom(bytes(in)));
      case 3 -> new TakeOver(StartLeaderElectionRequestProto.parseFrom(bytes(in)));
      case 4 -> new Chunk(in.readLong(), in.readUTF(), in.readLong(), bytes(in));
      default -> JSON.readValue(bytes(in), KINDS.get(kind));
    };
  }

  private static byte[] bytes(DataInputStream in) throws IOException {
    int length = in.readInt();
    if (length < 0 || length > MAX_BYTES) {
      throw new IOException("a message of " + length + " bytes is too large");
    }
    byte[] bytes = new byte[length];
    in.readFully(bytes);
    return bytes;
  }
}
