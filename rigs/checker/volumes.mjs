// A file system of its own under a data directory. Its power cut is the kernel's, and drops every byte and name that was not synced.
// It is mounted in the run's own namespace, and so goes with the run.
import { execFile, spawnSync } from "node:child_process";
import { existsSync, mkdirSync, renameSync, rmdirSync, rmSync } from "node:fs";
import { promisify } from "node:util";

const execute = promisify(execFile);
const run = (program, ...args) => execute(program, args);

export const hasVolumes = () => existsSync("/dev/loop-control") && spawnSync("xfs_io", ["-V"]).status === 0;

/** Only `cutPower` may be called while its node runs. */
export class Volume {
  constructor(data) {
    Object.assign(this, { data, image: `${data}.img`, aside: `${data}.aside` });
  }

  static async under(data) {
    const volume = new Volume(data);
    renameSync(data, volume.aside);
    mkdirSync(data);
    await run("mkfs.ext4", "-q", volume.image, "16G");
    await volume.#mount();
    rmdirSync(`${data}/lost+found`);
    await run("cp", "-a", `${volume.aside}/.`, data);
    await run("sync", "--file-system", data);
    rmSync(volume.aside, { recursive: true });
    return volume;
  }

  #mount() {
    return run("mount", "-o", "loop,noinit_itable", this.image, this.data);
  }

  cutPower() {
    return run("xfs_io", "-x", "-c", "shutdown", this.data);
  }

  async restorePower() {
    await run("umount", this.data);
    await this.#mount();
  }

  /** Leaves its files in a plain directory again. */
  async remove() {
    await run("cp", "-a", this.data, this.aside);
    await run("umount", this.data);
    renameSync(this.aside, this.data);
    rmSync(this.image);
  }
}
