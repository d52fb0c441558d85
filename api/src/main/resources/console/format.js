// Numbers and times, as people read them.

export const NONE = "–";

/** @param {number} [ms] */
export function duration(ms) {
  if (ms === undefined) return NONE;
  if (ms < 1_000) return `${Math.max(0, Math.round(ms))} ms`;
  if (ms < 60_000) return `${Number((ms / 1_000).toPrecision(3))} s`;
  const seconds = Math.floor(ms / 1_000);
  const minutes = Math.floor(seconds / 60);
  const hours = Math.floor(minutes / 60);
  if (hours === 0) return `${minutes} min ${seconds % 60} s`;
  return hours < 24 ? `${hours} h ${minutes % 60} min` : `${Math.floor(hours / 24)} d ${hours % 24} h`;
}

/** Coarse, so that a page is not always twitching. @param {string} time */
export function relative(time) {
  const minutes = Math.trunc((Date.parse(time) - Date.now()) / 60_000);
  if (minutes === 0) return Date.parse(time) > Date.now() + 2_000 ? "within a minute" : "just now";
  const words = new Intl.RelativeTimeFormat("en");
  if (Math.abs(minutes) < 120) return words.format(minutes, "minute");
  const hours = Math.trunc(minutes / 60);
  return Math.abs(hours) < 48 ? words.format(hours, "hour") : words.format(Math.trunc(hours / 24), "day");
}

/** @param {Date} time */
export function clock(time) {
  return time.toLocaleTimeString("en-GB", { timeStyle: "long" });
}

/** @param {string} time */
export function dateAndClock(time) {
  const date = new Date(time);
  return `${date.toLocaleDateString("en-GB", { dateStyle: "medium" })}, ${clock(date)}`;
}

/** @param {number} [number] */
export function count(number) {
  return number === undefined ? NONE : number.toLocaleString("en");
}

/** @param {number} number @param {string} noun */
export function plural(number, noun) {
  return `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
}

/** @param {number} [share] */
export function percent(share) {
  return share === undefined ? NONE : `${Math.round(share * 100)}%`;
}

/** @param {number} [number] */
export function bytes(number) {
  if (number === undefined) return NONE;
  const power = Math.min(4, Math.floor(Math.log2(Math.max(1, number)) / 10));
  return `${Number((number / 1024 ** power).toPrecision(3))} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

/** @param {string} text @param {number} length */
export function clip(text, length) {
  return text.length > length ? `${text.slice(0, length)}…` : text;
}
