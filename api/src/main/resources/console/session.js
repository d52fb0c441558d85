// The token of whoever is signed in, and what it may do.

const KEY = "forkline-token";
const ROLES = ["read", "run", "approve", "admin"];

export function token() {
  return sessionStorage.getItem(KEY) ?? localStorage.getItem(KEY);
}

/** @param {string} secret @param {boolean} lasting whether it outlives the tab */
export function signIn(secret, lasting) {
  (lasting ? localStorage : sessionStorage).setItem(KEY, secret);
  dispatchEvent(new CustomEvent("session"));
}

/** @param {string} [why] shown on the sign-in page */
export function signOut(why) {
  sessionStorage.removeItem(KEY);
  localStorage.removeItem(KEY);
  dispatchEvent(new CustomEvent("session", { detail: why }));
}

/** Only decides which buttons work; the API is what enforces it. @param {Caller} caller @param {Role} role */
export function may(caller, role) {
  return ROLES.indexOf(caller.role) >= ROLES.indexOf(role);
}
