package dev.forkline.transport;

/** What a coordinator knows of the token that a worker names. */
public sealed interface TokenStanding {
  /** Its holders may link, and are known by the token's {@code name}. */
  record Valid(String name, LinkKeys keys) implements TokenStanding {}

  /** A refused worker is sent the code, so that its log can say why. */
  enum Refused implements TokenStanding {
    UNKNOWN('U', "this worker's token is unknown or revoked"),
    RESTORED('R', "this worker's token is from a backup, and works after `forkline token keep`");

    final byte code;
    final String reason;

    Refused(char code, String reason) {
      this.code = (byte) code;
      this.reason = reason;
    }
  }
}
