package dev.forkline.bench.tools;

/** Where a tool server speaks TLS, and the certificate to trust for it, as PEM. */
public record TlsPort(int port, String certificate) {}
