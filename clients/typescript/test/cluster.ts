// A real cluster on loopback, run by the Go command.
import assert from "node:assert/strict";
import { type ChildProcess, execFile, execFileSync, spawn, spawnSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { parse, stringify } from "smol-toml";
import { Client } from "../src/index.js";

const scratch = mkdtempSync(join(tmpdir(), "ledgerlock-"));
const memory = mkdtempSync(join(existsSync("/dev/shm") ? "/dev/shm" : tmpdir(), "ledgerlock-"));
process.on("exit", () => {
  rmSync(scratch, { recursive: true, force: true });
  rmSync(memory, { recursive: true, force: true });
});

const command = join(scratch, "ledgerlock");
execFileSync("go", ["build", "-o", command, "./cmd/ledgerlock"], { cwd: fileURLToPath(new URL("../../../..", import.meta.url)) });

export function newPath(): string {
  return join(scratch, randomUUID());
}

export function newFile(contents: string | Uint8Array): string {
  const path = newPath();
  writeFileSync(path, contents);
  return path;
}

export async function openClient(t: TestContext, profile: string, state = newPath()): Promise<Client> {
  const client = await Client.open(profile, state);
  t.after(() => {
    client.close();
  });
  return client;
}

export interface ProfileTable {
  format: number;
  addresses: string[];
  ca: string;
  certificate: string;
  key?: string;
  key_file?: string;
}

export class Cluster {
  readonly directory = newPath();
  /** A client that may write under app/. */
  readonly profile = newPath();
  #up: ChildProcess | undefined;
  /** The anchors keep their memory here. */
  readonly #memory = join(memory, randomUUID());
  #moved = false;

  get table(): ProfileTable {
    return parse(readFileSync(this.profile, "utf8")) as unknown as ProfileTable;
  }

  profileWith(changes: Partial<ProfileTable>): string {
    return newFile(stringify({ ...this.table, ...changes }));
  }

  /** Starts the processes, and does not wait for them to serve. */
  async launch(...flags: string[]): Promise<void> {
    const up = spawn(command, ["up", "--dir", this.directory, ...flags], {
      stdio: ["ignore", "ignore", "inherit"],
      env: { ...process.env, LEDGERLOCK_MEMORY_DIR: this.#memory },
    });
    this.#up = up;
    // A restored cluster's machines have a tag after their names.
    while (!(existsSync(this.directory) && readdirSync(this.directory).some((name) => /^node-1\b.*\.log$/.test(name)))) {
      assert.equal(up.exitCode, null, "ledgerlock up has ended");
      await sleep(20);
    }
  }

  async start(...flags: string[]): Promise<void> {
    await this.launch(...flags);
    while (this.#moved) {
      const { confirm } = JSON.parse((await this.run(["resume", "--moved", "--json"], 1)).toString()) as { confirm?: string };
      if (!confirm) continue;
      await this.run(["resume", "--moved", "--confirm", confirm]);
      this.#moved = false;
    }
    await this.run(["status", "--wait", "30s"]);
    if (!existsSync(this.profile)) await this.run(["enroll", "app", "--write", "app/", "--read", "shared/", "--out", this.profile]);
  }

  /** A cluster that was restored with its anchors off serves no client until this. */
  async confirmAccess(): Promise<void> {
    const { stderr } = spawnSync(command, ["clients", "--profile", join(this.directory, "admin.toml"), "--state", newPath()], { encoding: "utf8" });
    await this.run(["clients", "--confirm", /--confirm (\d+)/.exec(stderr)?.[1] ?? ""]);
  }

  /** Takes the stopped anchors' memory, and has the next start give the word that their data was only moved. */
  claimMove(): void {
    rmSync(this.#memory, { recursive: true });
    this.#moved = true;
  }

  async stop(): Promise<void> {
    if (this.#up?.kill("SIGINT")) await once(this.#up, "exit");
  }

  /** Runs the Go command as the admin, checks its exit code, and returns its output. */
  run(args: string[], exitCode = 0): Promise<Buffer> {
    const env = { ...process.env, LEDGERLOCK_PROFILE: join(this.directory, "admin.toml"), LEDGERLOCK_STATE: newPath() };
    return new Promise((resolve, reject) => {
      execFile(command, args, { env, encoding: "buffer", maxBuffer: 1 << 22 }, (error, stdout, stderr) => {
        const code = error ? error.code : 0;
        if (code === exitCode) resolve(stdout);
        else reject(new Error(`ledgerlock ${args.join(" ")} exited with ${String(code)}: ${stdout.toString()}${stderr.toString()}`));
      });
    });
  }

  /** Finds the process that `up` started for a node. It needs Linux's /proc. */
  pidOf(node: string): number {
    const tasks = `/proc/${String(this.#up?.pid)}/task`;
    const children = readdirSync(tasks).flatMap((task) => readFileSync(join(tasks, task, "children"), "utf8").match(/\d+/g) ?? []);
    const pid = children.find((child) => readFileSync(`/proc/${child}/cmdline`, "utf8").includes(join(this.directory, node)));
    assert.ok(pid, `${node} is not running`);
    return Number(pid);
  }
}
