package dev.forkline.transport;

/** What one end of a link proves itself with, and checks the other by. */
interface Credential {
  byte[] prove(byte[] challenge);

  boolean accepts(byte[] challenge, byte[] proof);
}
