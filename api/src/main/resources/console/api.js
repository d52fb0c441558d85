// Requests to the coordinator that served the page.

import { parseAnswer } from "./json.js";
import { signOut, token } from "./session.js";

const ANSWER_TIMEOUT_MS = 30_000;
/** The server sends something at least every 15 seconds. */
const STREAM_SILENCE_MS = 40_000;

export class Problem extends Error {
  /** @param {number} status 0 if there was no answer @param {string} detail */
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }

  /** Whether asking again could give another answer. */
  get passing() {
    return this.status === 0 || this.status === 429 || this.status >= 500;
  }
}

/** @param {string} namespace @param {string[]} parts */
export function path(namespace, ...parts) {
  return `/v1/namespaces/${[namespace, ...parts].map(encodeURIComponent).join("/")}`;
}

/** @param {string} url @param {AbortSignal} signal */
export function get(url, signal) {
  return answer(url, { signal });
}

/**
 * A workflow's state without its steps, if there is such a workflow.
 * @param {string} namespace @param {string} id @param {AbortSignal} signal @returns {Promise<Workflow | undefined>}
 */
export function findWorkflow(namespace, id, signal) {
  return get(`${path(namespace, "workflows", id)}?from=${2 ** 31 - 1}`, signal).catch((error) => {
    if (!(error instanceof Problem && error.status === 404)) throw error;
  });
}

/** @param {string} method @param {string} url @param {object | string} [body] a string is JSON text */
export function send(method, url, body) {
  return answer(url, { method, body: typeof body === "object" ? JSON.stringify(body) : body });
}

/** Fails unless the cluster knows this token. @param {string} secret */
export function checkToken(secret) {
  return answer("/v1/whoami", { headers: { Authorization: `Bearer ${secret}` } });
}

/**
 * Server-sent events, read by hand because EventSource cannot send a token.
 * @param {string} url @param {number} lastId @param {AbortSignal} signal
 * @returns {AsyncGenerator<{name: string, data: any}>}
 */
export async function* events(url, lastId, signal) {
  const silence = new AbortController();
  const response = await open(url, {
    headers: { "Last-Event-ID": String(lastId) },
    signal: AbortSignal.any([signal, silence.signal]),
  });
  const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
  let unread = "";
  let name = "";
  while (reader) {
    const timer = setTimeout(() => silence.abort(), STREAM_SILENCE_MS);
    const { done, value } = await reader
      .read()
      .catch(unanswered)
      .finally(() => clearTimeout(timer));
    if (done) return;
    const lines = value.split("\n");
    lines[0] = unread + lines[0];
    unread = lines.pop() ?? "";
    for (const line of lines) {
      if (line.startsWith("event:")) name = line.slice("event:".length).trim();
      if (line.startsWith("data:")) yield { name, data: parseAnswer(line.slice("data:".length)) };
    }
  }
}

/** @param {string} url @param {RequestInit} request */
async function answer(url, request) {
  const limits = [AbortSignal.timeout(ANSWER_TIMEOUT_MS), ...(request.signal ? [request.signal] : [])];
  const response = await open(url, { ...request, signal: AbortSignal.any(limits) });
  return parseAnswer(await response.text().catch(unanswered));
}

/** @param {string} url @param {RequestInit} request */
async function open(url, request) {
  const headers = { Authorization: `Bearer ${token()}`, ...request.headers };
  const response = await fetch(url, { ...request, headers }).catch(unanswered);
  if (response.ok) return response;
  if (response.status === 401 && token()) signOut("Your token is no longer valid. It has expired, or was revoked.");
  // A proxy's error page is not a problem document.
  const problem = await response.json().catch(() => ({}));
  throw new Problem(response.status, problem.detail ?? `The answer was HTTP ${response.status}.`);
}

/** @returns {never} */
function unanswered() {
  throw new Problem(0, "This coordinator does not answer. Every other coordinator serves the same console.");
}
