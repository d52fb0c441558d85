package dev.forkline.runbook.tool;

import dev.forkline.runbook.Names;
import dev.forkline.runbook.document.Field;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a URL, and the certificates that go with it. */
final class AddressReader {
  private static final URI NOWHERE = URI.create("http://invalid");

  private AddressReader() {}

  static URI url(Field field) {
    String text = field.text();
    if (text == null) {
      return NOWHERE;
    }
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
      field.reject(field.label() + " holds half of a character.", "Type it again.");
      return NOWHERE;
    }
    try {
      var url = new URI(text);
      // These messages do not quote the URL, which may hold a password.
      if (!"http".equals(url.getScheme()) && !"https".equals(url.getScheme())) {
        field.reject(
            field.label() + " is not an HTTP address.", "Start it with http:// or https://.");
      } else if (Destination.find(url) == null) {
        field.reject(
            field.label() + " has no valid host and port.",
            "A host has only letters, digits, dots, dashes and underscores.");
      } else if (url.getRawUserInfo() != null) {
        field.reject(
            field.label() + " holds a user or password.", "Send them in a header, from a secret.");
      } else if (url.getRawFragment() != null) {
        field.reject(
            field.label() + " has a #fragment, which is never sent.",
            "Remove it, or write # as %23.");
      }
      return URI.create(url.toASCIIString());
    } catch (URISyntaxException e) {
      field.reject(
          field.label() + " is not a URL: " + e.getReason() + ".",
          "Escape it. Expressions go in path or query.");
      return NOWHERE;
    }
  }

  static Tool.@Nullable Tls tls(Field field, URI url) {
    if (!field.object(List.of("ca", "cert", "key"))) {
      return null;
    }
    if (!url.equals(NOWHERE) && "http".equals(url.getScheme())) {
      field.reject("\"tls\" has no effect on an http:// url.", "Change the url to https://.");
    }
    if (field.get("cert").present() != field.get("key").present()) {
      field.reject("a client certificate needs both \"cert\" and \"key\".", "Add the other.");
    }
    return new Tool.Tls(
        secretName(field.get("ca")), secretName(field.get("cert")), secretName(field.get("key")));
  }

  /** Does not quote the value, in case someone has pasted the key itself. */
  static @Nullable String secretName(Field field) {
    String name = field.text();
    if (name != null && !Names.SECRET.matcher(name).matches()) {
      field.reject(
          field.label() + " must be the name of a secret.",
          "Write a name such as KUBE_CA, not a path or PEM text.");
    }
    return name;
  }
}
