// An OpenID issuer of the rig's own: it publishes its keys, and signs whatever a story asks for.
import { createSign, generateKeyPairSync, randomUUID } from "node:crypto";
import http from "node:http";

const AUDIENCE = "forkline";
const encode = (part) => Buffer.from(JSON.stringify(part)).toString("base64url");

export const newKey = () => ({ kid: randomUUID(), ...generateKeyPairSync("rsa", { modulusLength: 2048 }) });

export class Issuer {
  keys = [newKey()];

  constructor(port) {
    this.url = `http://127.0.0.1:${port}`;
    http
      .createServer(({ url }, response) =>
        response
          .setHeader("content-type", "application/json")
          .end(JSON.stringify(url === "/keys" ? this.#published() : this.#metadata())),
      )
      .listen(port, "127.0.0.1");
  }

  /** For a coordinator's config. */
  get settings() {
    return { oidc: JSON.stringify({ issuer: this.url, audience: AUDIENCE, client_id: AUDIENCE }) };
  }

  #metadata() {
    return {
      issuer: this.url,
      jwks_uri: `${this.url}/keys`,
      authorization_endpoint: `${this.url}/authorize`,
      token_endpoint: `${this.url}/token`,
      response_types_supported: ["code"],
      subject_types_supported: ["public"],
      id_token_signing_alg_values_supported: ["RS256"],
    };
  }

  #published() {
    return {
      keys: this.keys.map(({ kid, publicKey }) => ({ kid, use: "sig", ...publicKey.export({ format: "jwk" }) })),
    };
  }

  sign(email, groups, more = {}, { kid, privateKey } = this.keys[0]) {
    const claims = {
      iss: this.url,
      aud: AUDIENCE,
      sub: email,
      exp: Math.floor(Date.now() / 1000) + 3600,
      email,
      groups,
    };
    const text = `${encode({ alg: "RS256", typ: "JWT", kid })}.${encode({ ...claims, ...more })}`;
    return `${text}.${createSign("sha256").update(text).sign(privateKey, "base64url")}`;
  }
}
