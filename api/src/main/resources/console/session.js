// The token of whoever is signed in, and what it may do.

const KEY = "forkline-token";
/** @type {Record<Role, Role[]>} */
const INCLUDED = {
  signal: [],
  read: ["read"],
  deploy: ["read", "deploy"],
  run: ["read", "run"],
  approve: ["read", "run", "approve"],
  admin: ["read", "deploy", "run", "approve", "admin"],
};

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
  return caller.roles.some((own) => INCLUDED[own].includes(role));
}

/** A person's roles differ from one namespace to the next. @param {WhoAmI} me @param {string} namespace @returns {Caller} */
export function callerIn(me, namespace) {
  if (!me.grants) return { ...me, roles: [me.role] };
  const grants = me.grants.filter((grant) => (grant.namespace ?? namespace) === namespace);
  const roles = [...new Set(grants.map((grant) => grant.role))];
  const runsCluster = grants.some((grant) => !grant.namespace && grant.role === "admin");
  return {
    name: me.name,
    roles,
    role: roles.join(", ") || "no role here",
    namespace: runsCluster ? undefined : namespace,
  };
}
