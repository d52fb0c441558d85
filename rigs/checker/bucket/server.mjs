// As much of S3 as a backup needs, for one bucket, on loopback.
import { createHash } from "node:crypto";
import { existsSync, mkdirSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import http from "node:http";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { now } from "../util.mjs";

const problem = (status, code) => [status, `<Error><Code>${code}</Code></Error>`];

export class Bucket {
  /** When each object was written or deleted. */
  changes = [];
  /** While it is set, a change gets 503. */
  refuses = false;

  constructor(dir, port) {
    Object.assign(this, { dir, endpoint: `http://127.0.0.1:${port}` });
    mkdirSync(dir);
    http
      .createServer(async (incoming, response) => {
        const body = await buffer(incoming).catch(() => {});
        if (!body) return;
        const [status, text, headers] = this.#answer(incoming, body);
        response.writeHead(status, headers).end(text);
      })
      .listen(port, "127.0.0.1");
  }

  /** With these, an AWS client asks nobody else for anything. */
  get environment() {
    return {
      AWS_ACCESS_KEY_ID: "checker",
      AWS_SECRET_ACCESS_KEY: "checker",
      AWS_REGION: "us-east-1",
      AWS_ENDPOINT_URL: this.endpoint,
      AWS_EC2_METADATA_DISABLED: "true",
    };
  }

  /** It never waits, so no request sees half of another. */
  #answer({ method, url, headers }, body) {
    const { pathname, searchParams } = new URL(url, this.endpoint);
    if (searchParams.has("list-type")) return [200, this.#list(searchParams.get("prefix"))];
    const key = decodeURIComponent(pathname).split("/").slice(2).join("/");
    const file = join(this.dir, encodeURIComponent(key));
    if (method === "GET") return existsSync(file) ? [200, readFileSync(file)] : problem(404, "NoSuchKey");
    if (this.refuses) return problem(503, "ServiceUnavailable");
    if (headers["if-none-match"] && existsSync(file)) return problem(412, "PreconditionFailed");
    if (method === "DELETE") rmSync(file, { force: true });
    else if (method === "PUT") writeFileSync(file, body);
    else return problem(501, "NotImplemented");
    this.changes.push({ at: now(), method, key });
    return method === "PUT" ? [200, "", { etag: `"${createHash("md5").update(body).digest("hex")}"` }] : [204, ""];
  }

  #list(prefix) {
    const keys = readdirSync(this.dir).map(decodeURIComponent);
    const rows = keys.filter((key) => key.startsWith(prefix)).map((key) => `<Contents><Key>${key}</Key></Contents>`);
    return `<ListBucketResult><IsTruncated>false</IsTruncated>${rows.sort().join("")}</ListBucketResult>`;
  }
}
