// How busy some of this Linux machine's cores are.

import { readFileSync } from "node:fs";

/** The cores' clock ticks since boot: all of them, and the idle ones. */
export function ticks(cores) {
  const total = { all: 0, idle: 0 };
  for (const line of readFileSync("/proc/stat", "utf8").split("\n")) {
    const [name, ...fields] = line.split(/ +/);
    if (!cores.some((core) => name === `cpu${core}`)) continue;
    const [user, nice, system, idle, disk, irq, softIrq, stolen] = fields.map(Number);
    total.all += user + nice + system + idle + disk + irq + softIrq + stolen;
    total.idle += idle + disk;
  }
  return total;
}

/** In percent. */
export function busySince(before, cores) {
  const now = ticks(cores);
  return Math.round(100 * (1 - (now.idle - before.idle) / (now.all - before.all)));
}
