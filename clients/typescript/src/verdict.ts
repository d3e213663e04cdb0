// Verdicts as values. Their fields are those of the JSON form.
import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { type Bytes, EMPTY, equal, hex, inFull } from "./bytes.js";
import { check } from "./errors.js";
import { type Proof, ProofSchema } from "./gen/client_pb.js";
import { formatId } from "./names.js";
import { DELETION_DIGEST, digestOf } from "./seal.js";
import { type Digests, type Reason, type Statement, concerns, sameHead } from "./statement.js";
import type { Proven } from "./trust.js";

/** Hashes are in hexadecimal. */
export interface Decision {
  readonly key_generation: bigint;
  readonly writer_generation: bigint;
  readonly attempt: number;
  readonly binding?: string;
  readonly digest?: string;
  readonly shard: number;
  readonly epoch: number;
  readonly index: bigint;
  readonly time: string;
}

export interface Receipt extends Decision {
  readonly version: bigint;
  readonly hash: string;
  readonly previous: string;
  /** Present if the version deletes its object. */
  readonly deleted?: true;
}

export interface Closure extends Decision {
  readonly reason: Reason;
  readonly head: { readonly version: bigint; readonly hash: string };
}

interface Change {
  readonly object: string;
  readonly id: string;
  /** Present if a rehearsed restore gave the verdict, and not the real cluster. */
  readonly rehearsal?: string;
}

/** The change happened, once. */
export interface Committed extends Change {
  readonly outcome: "committed";
  readonly receipt: Receipt;
  /** The enrolled name that committed the version. It comes only on request, with its proof. */
  readonly author?: string;
  readonly proof: string;
  readonly author_proof?: string;
}

/** The change didn't happen, and never can. */
export interface Closed extends Change {
  readonly outcome: "closed";
  readonly closure: Closure;
  readonly proof: string;
}

/** The ID belongs to other contents, which any receipt or closure is about. */
export interface Reused extends Change {
  readonly outcome: "reused";
  readonly receipt?: Receipt;
  readonly closure?: Closure;
  readonly rejected: { readonly digest?: string; readonly change?: string };
  readonly proof: string;
}

/** The change may have happened, or may yet. Commit it again with this ID, or resolve the ID. */
export interface Unknown extends Change {
  readonly outcome: "unknown";
  readonly cause: string;
}

export type ProvenVerdict = Committed | Closed | Reused;
export type Verdict = ProvenVerdict | Unknown;

/** Judges a statement against our own digests, if we know them. A refusal of those is no verdict. */
export function judge({ statement, proof }: Proven, ours?: Digests): ProvenVerdict | undefined {
  const { kind, reason, head, rehearsal } = statement;
  check(kind === "receipt" || reason, `a ${kind} decides no ID`);
  const change = { object: statement.object, id: formatId(statement.id), ...(rehearsal && { rehearsal }) };
  const exported = exportProof(proof);
  const position = { version: head.version, hash: hex(inFull(head.hash)) };
  const deletion = equal(statement.digest, DELETION_DIGEST) && { deleted: true as const };
  const receipt = kind === "receipt" && { ...position, previous: hex(inFull(statement.previous)), ...deletion, ...decision(statement) };
  const closure = kind === "closure" && reason && { reason, head: position, ...decision(statement) };

  if (ours && !concerns(statement, ours)) {
    // If an Update made the ID's own contents, only its change was turned away.
    const onlyChange = ours.change.some(Boolean) && equal(ours.digest, statement.digest);
    const rejected = presentHashes({ digest: onlyChange ? EMPTY : ours.digest, change: ours.change });
    return { outcome: "reused", ...change, ...(receipt && { receipt }), ...(closure && { closure }), rejected, proof: exported };
  }
  if (receipt) return { outcome: "committed", ...change, receipt, proof: exported };
  if (closure) return { outcome: "closed", ...change, closure, proof: exported };
  return undefined;
}

/** Gives the verdict of a receipt the author that a statement names. */
export function attribute({ proof, ...verdict }: Committed, receipt: Statement, authorship: Proven): Committed {
  const { author, object, id, head } = authorship.statement;
  check(author !== undefined && object === receipt.object && equal(id, receipt.id) && sameHead(head, receipt.head), "the author is another version's");
  return { ...verdict, author, proof, author_proof: exportProof(authorship.proof) };
}

function exportProof(proof: Proof): string {
  return Buffer.from(toBinary(ProofSchema, proof)).toString("base64");
}

/** Says whether the statement of a verdict, from `verify` or a `Client`, is about these contents. */
export function matchesContents(verdict: ProvenVerdict, contents: Uint8Array): boolean {
  const { receipt, closure }: Partial<Pick<Reused, "receipt" | "closure">> = verdict;
  const { salt } = fromBinary(ProofSchema, Buffer.from(verdict.proof, "base64"));
  // No signature covers the salt. One of another length could take bytes from the contents, or give them some.
  return salt.length === 32 && hex(digestOf(salt, contents)) === (receipt ?? closure)?.digest;
}

function decision(statement: Statement): Decision {
  return {
    key_generation: statement.keyGeneration,
    writer_generation: statement.fence.number,
    attempt: statement.attempt,
    ...presentHashes({ binding: statement.binding, digest: statement.digest }),
    shard: statement.shard,
    epoch: statement.epoch,
    index: statement.index,
    time: new Date(Number(statement.timeMs)).toISOString().replace(/\.?0*Z$/, "Z"),
  };
}

function presentHashes(hashes: Record<string, Bytes>): Record<string, string> {
  return Object.fromEntries(Object.entries(hashes).flatMap(([name, hash]) => (hash.some(Boolean) ? [[name, hex(hash)]] : [])));
}
