package dev.forkline.coordinator.catalog;

import dev.forkline.core.codec.Codec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** A namespace as the bytes that are shelved, sent and backed up. */
final class PackedNamespaces {
  /** 132 bits. */
  private static final int DIGEST_CHARS = 22;

  private PackedNamespaces() {}

  static byte[] pack(Namespace namespace) {
    var packed = new ByteArrayOutputStream();
    try (var out = new DeflaterOutputStream(packed)) {
      out.write(Codec.encode(namespace));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.toByteArray();
  }

  static Namespace unpack(byte[] packed) {
    try (var in = new InflaterInputStream(new ByteArrayInputStream(packed))) {
      return Codec.decode(in.readAllBytes(), Namespace.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static String digest(byte[] packed) {
    return Base64.getUrlEncoder().encodeToString(Token.sha256(packed)).substring(0, DIGEST_CHARS);
  }
}
