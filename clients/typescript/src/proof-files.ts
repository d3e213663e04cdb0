// A directory of proofs, one in each file.
import { randomUUID } from "node:crypto";
import { mkdirSync, readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { readdir } from "node:fs/promises";
import { join } from "node:path";
import { setImmediate } from "node:timers/promises";
import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { type Bytes, equal } from "./bytes.js";
import { ProofSchema } from "./gen/client_pb.js";
import type { Proven, Trust } from "./trust.js";

const RETRY_AFTER_MS = 1000;

/** Returns a copy, because a proof's fields are views of its whole reply. */
export function detach({ statement, proof }: Proven): Proven {
  return { statement, proof: fromBinary(ProofSchema, toBinary(ProofSchema, proof)) };
}

/** The files are small and never synced. Access is synchronous, so that concurrent calls can't put an older proof back. */
export class ProofFiles {
  readonly #directory: string;
  readonly #trust: Trust;
  /** The proofs whose files could not be removed. */
  readonly #givenUp = new Map<string, Proven>();
  /** For each file that the disk has refused, this gives what it should now hold. */
  readonly #unsaved = new Map<string, () => Proven | undefined>();
  #retry: NodeJS.Timeout | undefined;

  constructor(directory: string, trust: Trust) {
    this.#directory = directory;
    this.#trust = trust;
  }

  /** With `containing`, it passes over a file that lacks those bytes, which spares the check of its signature. */
  load(name: string, containing?: Bytes): Proven | undefined {
    try {
      const file = readFileSync(join(this.#directory, name));
      if (containing && !file.includes(Buffer.from(containing))) return undefined;
      const proven = this.#trust.verify(fromBinary(ProofSchema, file), { saved: true });
      const givenUp = this.#givenUp.get(name);
      return givenUp && equal(proven.proof.statement, givenUp.proof.statement) ? undefined : proven;
    } catch {
      return undefined; // A missing or torn file is a lost proof, which makes no verdict wrong.
    }
  }

  /** Reads every file, so it is for rare use. Other work goes on between the files. */
  async loadAll(containing?: Bytes): Promise<Proven[]> {
    const all: Proven[] = [];
    // The directory is made with its first file.
    for (const name of await readdir(this.#directory).catch(() => [])) {
      const proven = name.endsWith(".tmp") ? undefined : this.load(name, containing);
      if (proven) all.push(proven);
      await setImmediate();
    }
    return all;
  }

  /** If the disk refuses, it later saves what `newest` then returns. */
  save(name: string, { proof }: Proven, newest: () => Proven | undefined): boolean {
    const temporary = join(this.#directory, `${randomUUID()}.tmp`);
    try {
      mkdirSync(this.#directory, { recursive: true, mode: 0o700 });
      writeFileSync(temporary, toBinary(ProofSchema, proof), { mode: 0o600 });
      renameSync(temporary, join(this.#directory, name));
      this.#unsaved.delete(name);
      return true;
    } catch {
      // The proof is still in memory, and a full or read-only disk must not hide a proven verdict.
      remove(temporary);
      this.#unsaved.set(name, newest);
      this.#retry ??= setTimeout(() => {
        this.flush();
      }, RETRY_AFTER_MS).unref();
      return false;
    }
  }

  /** Returns the line that was stored beside a file, or "". */
  loadNote(name: string): string {
    try {
      return readFileSync(join(this.#directory, `${name}.note`), "utf8");
    } catch {
      return "";
    }
  }

  saveNote(name: string, note: string): void {
    try {
      writeFileSync(join(this.#directory, `${name}.note`), note, { mode: 0o600 });
    } catch {
      // Without its note, a proof only costs another question.
    }
  }

  remove(name: string): void {
    const stays = remove(join(this.#directory, name)) ? undefined : this.load(name);
    if (stays) this.#givenUp.set(name, stays);
  }

  /** Saves the proofs that the disk has refused so far, until it refuses one again. */
  flush(): void {
    clearTimeout(this.#retry);
    this.#retry = undefined;
    for (const [name, newest] of [...this.#unsaved]) {
      const proven = newest();
      this.#unsaved.delete(name); // One that fails again goes to the back, so that it can't hold up the others.
      if (proven && !this.save(name, proven, newest)) return;
    }
  }

  /** Tries a last time. */
  close(): void {
    this.flush();
    clearTimeout(this.#retry);
  }
}

/** Returns whether the file is gone. */
function remove(path: string): boolean {
  try {
    rmSync(path, { force: true });
    return true;
  } catch {
    return false;
  }
}
