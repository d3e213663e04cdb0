// The canonical encoding of the facts that proofs attest.
import { type Bytes, EMPTY, concat, equal, inFull, sha256, u64 } from "./bytes.js";
import { check } from "./errors.js";
import { isObjectName } from "./names.js";

export const KINDS = new Map([
  [1, "receipt"],
  [2, "closure"],
  [3, "refusal"],
  [4, "state"],
  [5, "horizon"],
  [6, "loss"],
  [7, "bare loss"],
  [8, "possible loss"],
  [9, "activation"],
  [10, "retirement"],
  [11, "authorship"],
] as const);
export const REASONS = [undefined, "fenced", "key_retired", "head_moved", "resolved"] as const;

export type Kind = NonNullable<ReturnType<typeof KINDS.get>>;
export type Reason = NonNullable<(typeof REASONS)[number]>;

export interface Head {
  readonly version: bigint;
  readonly hash: Bytes;
}

export interface Fence {
  readonly epoch: number;
  readonly number: bigint;
  readonly nonce: bigint;
}

/** Absent hashes are empty. */
export interface Statement {
  /** The tag of the rehearsed restore whose CA vouches for it. It is no part of the signed bytes. */
  readonly rehearsal?: string;
  readonly kind: Kind;
  readonly reason: Reason | undefined;
  readonly object: string;
  /** In a state, the caller's nonce. */
  readonly id: Bytes;
  readonly binding: Bytes;
  readonly digest: Bytes;
  readonly change: Bytes;
  readonly previous: Bytes;
  readonly attempt: number;
  readonly head: Head;
  readonly fence: Fence;
  readonly keyGeneration: bigint;
  readonly shard: number;
  readonly epoch: number;
  readonly index: bigint;
  readonly timeMs: bigint;
  /** Only in an authorship. */
  readonly author?: string;
}

class Reader {
  constructor(public rest: Buffer) {}

  take(length: number): Buffer {
    check(this.rest.length >= length, "the statement is cut short");
    const taken = this.rest.subarray(0, length);
    this.rest = this.rest.subarray(length);
    return taken;
  }

  byte(): number {
    return this.take(1).readUInt8();
  }

  hash(present: number): Bytes {
    if (!present) return EMPTY;
    const hash = this.take(32);
    check(hash.some(Boolean), "the statement spells out a zero hash");
    return hash;
  }

  varint(bits: bigint): bigint {
    let value = 0n;
    for (let shift = 0n; ; shift += 7n) {
      const byte = this.byte();
      value |= BigInt(byte & 0x7f) << shift;
      check(shift < bits && value >> bits === 0n, `a number in the statement is over ${bits} bits`);
      check(byte !== 0 || shift === 0n, "a number in the statement is not in its fewest bytes");
      if (byte < 0x80) return value;
    }
  }
}

/** Accepts only a statement's one spelling, and only from this cluster. */
export function parseStatement(encoded: Bytes, cluster: Bytes): Statement {
  const reader = new Reader(Buffer.from(encoded));
  check(reader.byte() === 1, "the statement has an unknown format");
  check(equal(reader.take(16), cluster), "the statement is from another cluster");
  const kinds: ReadonlyMap<number, Kind> = KINDS;
  const kind = kinds.get(reader.byte());
  check(kind, "the statement has an unknown kind");
  const reasonCode = reader.byte();
  const reason = REASONS[reasonCode];
  check(kind === "closure" || kind === "refusal" ? reason : reasonCode === 0, `a ${kind} can't have reason ${reasonCode}`);
  const present = reader.byte();
  check(present < 16, "the statement has an unknown hash");

  const id = reader.take(16);
  const binding = reader.hash(present & 1);
  const digest = reader.hash(present & 2);
  const change = reader.hash(present & 4);
  const link = reader.hash(present & 8);
  const nonce = reader.take(8).readBigUInt64BE();
  const attempt = Number(reader.varint(32n));
  const version = reader.varint(64n);
  const fence = { epoch: Number(reader.varint(32n)), number: reader.varint(64n), nonce };
  const keyGeneration = reader.varint(64n);
  const shard = Number(reader.varint(32n));
  const epoch = Number(reader.varint(32n));
  const index = reader.varint(64n);
  const timeMs = reader.varint(64n);
  const named = kind === "authorship" && { author: reader.take(Number(reader.varint(32n))).toString() };
  const object = reader.rest.toString();
  check(isObjectName(object) && equal(concat(object), reader.rest), "the statement names no valid object");

  const previous = kind === "receipt" ? link : EMPTY;
  const hash =
    kind === "receipt"
      ? sha256("ledgerlock/1/version\0", inFull(link), u64(version), u64(keyGeneration), id, inFull(binding), inFull(digest))
      : link;
  const head = { version, hash };
  return { kind, reason, object, id, binding, digest, change, previous, attempt, head, fence, keyGeneration, shard, epoch, index, timeMs, ...named };
}

export function sameHead(a: Head, b: Head): boolean {
  return a.version === b.version && equal(a.hash, b.hash);
}

/** What tells one change from another under the same ID. */
export interface Digests {
  readonly digest: Bytes;
  readonly change: Bytes;
}

export function concerns(statement: Statement, ours: Digests): boolean {
  if (statement.reason === "resolved") return true;
  return equal(statement.change, ours.change) && (ours.change.length > 0 || equal(statement.digest, ours.digest));
}
