// The highest proven head of each object, which is the evidence of a rollback.
import { randomUUID } from "node:crypto";
import { mkdirSync, readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { equal, hex, sha256 } from "./bytes.js";
import type { LossError } from "./errors.js";
import { ProofSchema } from "./gen/client_pb.js";
import { sameHead } from "./statement.js";
import type { Proven, Trust } from "./trust.js";

const retryAfterMs = 1000;

/** Its files are small and never synced. Access is synchronous, so that concurrent calls can't lower a head. */
export class Heads {
  /** Not yet acknowledged. After a restart, the saved head brings each one up again. */
  readonly losses = new Map<string, LossError>();
  readonly #directory: string;
  readonly #trust: Trust;
  readonly #known = new Map<string, Proven>();
  /** The saved heads whose loss has been acknowledged, but whose files could not be removed. */
  readonly #givenUp = new Map<string, Proven>();
  /** The objects whose known head the disk has refused. */
  readonly #unsaved = new Set<string>();
  #retry: NodeJS.Timeout | undefined;

  constructor(directory: string, trust: Trust) {
    this.#directory = directory;
    this.#trust = trust;
  }

  /** Looks on disk each time, because another process may have seen more. */
  get(object: string): Proven | undefined {
    const known = this.#known.get(object);
    const saved = this.#load(object);
    const givenUp = this.#givenUp.get(object);
    if (!saved || !isNewer(saved, known) || (givenUp && equal(saved.proof.statement, givenUp.proof.statement))) return known;
    this.#known.set(object, saved);
    return saved;
  }

  /** A head of a later epoch could hide a loss, so it replaces only the one that its request named as `seen`. */
  note(proven: Proven, seen: Proven | undefined): void {
    const { kind, object, epoch } = proven.statement;
    const known = this.get(object);
    if ((kind !== "receipt" && kind !== "state") || !isNewer(proven, known)) return;
    if (known && epoch > known.statement.epoch && !(seen && sameHead(seen.statement.head, known.statement.head))) return;
    // A copy, because the proof's fields are views of its whole reply.
    const copy = { statement: proven.statement, proof: fromBinary(ProofSchema, toBinary(ProofSchema, proven.proof)) };
    this.#known.set(object, copy);
    this.#save(object, copy);
  }

  /** Saves the heads that the disk has refused so far, until it refuses one again. */
  flush(): void {
    clearTimeout(this.#retry);
    this.#retry = undefined;
    for (const object of [...this.#unsaved]) {
      const proven = this.get(object);
      this.#unsaved.delete(object); // One that fails again goes to the back, so that it can't hold up the others.
      if (proven && !this.#save(object, proven)) return;
    }
  }

  /** Tries a last time. */
  close(): void {
    this.flush();
    clearTimeout(this.#retry);
  }

  acknowledgeLoss(object: string): void {
    if (!this.losses.has(object)) throw new Error(`no call has reported a loss of ${JSON.stringify(object)}`);
    const stays = remove(this.#path(object)) ? undefined : this.#load(object);
    if (stays) this.#givenUp.set(object, stays);
    this.#known.delete(object);
    this.#unsaved.delete(object);
    this.losses.delete(object);
  }

  #save(object: string, { proof }: Proven): boolean {
    const temporary = join(this.#directory, `${randomUUID()}.tmp`);
    try {
      mkdirSync(this.#directory, { recursive: true, mode: 0o700 });
      writeFileSync(temporary, toBinary(ProofSchema, proof), { mode: 0o600 });
      renameSync(temporary, this.#path(object));
      this.#unsaved.delete(object);
      return true;
    } catch {
      // The head is still in memory, and a full or read-only disk must not hide a proven verdict.
      remove(temporary);
      this.#unsaved.add(object);
      this.#retry ??= setTimeout(() => {
        this.flush();
      }, retryAfterMs).unref();
      return false;
    }
  }

  #load(object: string): Proven | undefined {
    try {
      const proven = this.#trust.verify(fromBinary(ProofSchema, readFileSync(this.#path(object))), { saved: true });
      return proven.statement.object === object ? proven : undefined;
    } catch {
      return undefined; // A missing or torn file is a lost head, which makes no verdict wrong.
    }
  }

  #path(object: string): string {
    return join(this.#directory, hex(sha256(object)));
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

/** Once a retention has dropped a version, only a later epoch's proof of it shows that it came through the loss. */
function isNewer({ statement: { head, epoch } }: Proven, known: Proven | undefined): boolean {
  if (known && sameHead(head, known.statement.head)) return epoch > known.statement.epoch;
  return head.version > (known?.statement.head.version ?? 0n);
}
