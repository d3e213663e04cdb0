// The evidence of a rollback: the highest proven head of each object, and the latest closure of each shard.
import { type Bytes, equal, hex, sha256 } from "./bytes.js";
import type { LossError } from "./errors.js";
import type { Proof } from "./gen/client_pb.js";
import { ProofFiles, detach } from "./proof-files.js";
import { sameHead } from "./statement.js";
import type { Proven, Trust } from "./trust.js";

export class Heads {
  /** These are not yet acknowledged. After a restart, the saved head brings each one up again. */
  readonly losses = new Map<string, LossError>();
  /** Some call is having each of these proofs judged. The promises never reject. */
  readonly judging = new Map<Proven, Promise<unknown>>();
  readonly #files: ProofFiles;
  readonly #known = new Map<string, Proven>();
  /** This is what each object's file held when this process last read or wrote it. */
  readonly #onDisk = new Map<string, Proven>();
  /** These came from the disk, so a request that is under way may not have named them. */
  readonly #foreign = new WeakSet<Proven>();
  readonly #unjudged = new Map<string, Proven[]>();
  readonly #closures = new Map<number, Proven>();

  constructor(directory: string, trust: Trust) {
    this.#files = new ProofFiles(directory, trust);
  }

  /**
   * Looks on disk each time, because another process may have seen more. A loss or a rollback may lie between that one's head
   * and this one's, so the lower of the two is kept until the shard has judged it.
   */
  get(object: string): Proven | undefined {
    const [known, saved, before] = [this.#known.get(object), this.#files.load(fileOf(object)), this.#onDisk.get(object)];
    if (saved?.statement.object !== object || (known && before && equal(saved.proof.statement, before.proof.statement))) return known;
    this.#onDisk.set(object, saved);
    this.#foreign.add(saved);
    const [higher, lower] = known && !isNewer(saved, known) ? [known, saved] : [saved, known];
    this.#displace(lower, higher);
    this.#known.set(object, higher);
    return higher;
  }

  /** A head of a later epoch could hide a loss, so it replaces only the one that its request named as `seen`. */
  note(proven: Proven, seen: Proven | undefined): void {
    const { kind, object, epoch } = proven.statement;
    if (kind === "closure") this.#noteClosure(proven);
    const known = this.get(object);
    if ((kind !== "receipt" && kind !== "state") || !isNewer(proven, known)) return;
    if (known && !(seen && sameHead(seen.statement.head, known.statement.head))) {
      if (epoch > known.statement.epoch) return;
      if (this.#foreign.has(known)) this.#displace(known, proven);
    }
    const copy = detach(proven);
    this.#known.set(object, copy);
    if (this.#files.save(fileOf(object), copy, () => this.get(object))) this.#onDisk.set(object, copy);
  }

  /** Returns the proofs that are not the highest, and that the shard has yet to judge. */
  unjudged(object: string): readonly Proven[] {
    return this.#unjudged.get(object) ?? [];
  }

  /** Notes that the shard has found such a proof's head in its chain. */
  vouch(proven: Proven): void {
    this.#dropUnjudged(proven.statement.object, (other) => other === proven);
  }

  /** Stores that a later epoch has this head. Once a retention has dropped the version, the proof alone could show only a possible loss. */
  noteEpoch(proven: Proven, epoch: number): void {
    const { object, head } = proven.statement;
    if (epoch > this.epochOf(proven)) this.#files.saveNote(fileOf(object), `${epoch} ${hex(head.hash)}`);
  }

  /** Returns the latest epoch that is known to have this head. */
  epochOf({ statement: { object, head, epoch } }: Proven): number {
    const [noted, hash] = this.#files.loadNote(fileOf(object)).split(" ");
    return hash === hex(head.hash) ? Math.max(epoch, Number(noted) >>> 0) : epoch;
  }

  /** Says whether a proof of this head is still kept. */
  has({ statement: { object, head } }: Proven): boolean {
    return [this.get(object), ...(this.#unjudged.get(object) ?? [])].some((kept) => kept && sameHead(kept.statement.head, head));
  }

  /** Says whether the ID made the highest proven head of any object. It reads every file. */
  async knows(id: Bytes): Promise<boolean> {
    return [...this.#known.values(), ...(await this.#files.loadAll(id))].some(({ statement }) => statement.kind === "receipt" && equal(statement.id, id));
  }

  /** Returns the latest proof of each shard, for a node that waits for an admin's word. It reads every file. */
  async latestProofs(): Promise<Proof[]> {
    const latest = new Map<number, Proven>();
    for (const proven of [...this.#known.values(), ...[...this.#unjudged.values()].flat(), ...this.#closures.values(), ...(await this.#files.loadAll())]) {
      if (isLater(proven, latest.get(proven.statement.shard))) latest.set(proven.statement.shard, proven);
    }
    return [...latest.values()].map(({ proof }) => proof);
  }

  /** Saves the proofs that the disk has refused so far. */
  flush(): void {
    this.#files.flush();
  }

  close(): void {
    this.#files.close();
  }

  /** Forgets the object's proofs from before its loss, and returns whether one was waiting for that. */
  acknowledgeLoss(object: string): boolean {
    const loss = this.losses.get(object);
    if (!loss) return false;
    const isVoid = (proven: Proven | undefined): boolean => !proven || proven.statement.epoch < loss.epoch;
    if (isVoid(this.#files.load(fileOf(object)))) this.#files.remove(fileOf(object));
    if (isVoid(this.#known.get(object))) this.#known.delete(object);
    this.#dropUnjudged(object, isVoid);
    return this.losses.delete(object);
  }

  /** Keeps a proof that gives way to another, unless that has its head or links to it. */
  #displace(proven: Proven | undefined, { statement: by }: Proven): void {
    if (!proven || sameHead(proven.statement.head, by.head) || (by.kind === "receipt" && equal(by.previous, proven.statement.head.hash))) return;
    this.#unjudged.set(by.object, [...(this.#unjudged.get(by.object) ?? []), proven]);
  }

  #dropUnjudged(object: string, drops: (proven: Proven) => boolean): void {
    const rest = this.#unjudged.get(object)?.filter((proven) => !drops(proven)) ?? [];
    if (rest.length > 0) this.#unjudged.set(object, rest);
    else this.#unjudged.delete(object);
  }

  #noteClosure(proven: Proven): void {
    const { shard } = proven.statement;
    const name = `closure-${shard}`;
    if (!isLater(proven, this.#closures.get(shard)) || !isLater(proven, this.#files.load(name))) return;
    this.#closures.set(shard, detach(proven));
    this.#files.save(name, proven, () => this.#closures.get(shard));
  }
}

function fileOf(object: string): string {
  return hex(sha256(object));
}

/** Once a retention has dropped a version, only a later epoch's proof of it shows that it came through the loss. */
function isNewer({ statement: { head, epoch } }: Proven, known: Proven | undefined): boolean {
  if (known && sameHead(head, known.statement.head)) return epoch > known.statement.epoch;
  return head.version > (known?.statement.head.version ?? 0n);
}

/** Compares the positions of two statements of one shard. */
function isLater({ statement: { epoch, index } }: Proven, other: Proven | undefined): boolean {
  return !other || epoch > other.statement.epoch || (epoch === other.statement.epoch && index > other.statement.index);
}
