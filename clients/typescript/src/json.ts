// A verdict's JSON. The built-in JSON would round 64-bit numbers, and hide a repeated field.
import { fromBinary } from "@bufbuild/protobuf";
import { type ValueNode, parse } from "@humanwhocodes/momoa";
import { type Bytes, EMPTY } from "./bytes.js";
import { VerificationError, check, messageOf } from "./errors.js";
import { ProofSchema } from "./gen/client_pb.js";
import { Trust } from "./trust.js";
import { type ProvenVerdict, type Verdict, attribute, judge } from "./verdict.js";

const MAX_JSON_LENGTH = 1 << 20;

/** Writes the JSON that `verify` and `ledgerlock verify` accept. */
export function stringify(verdict: Verdict): string {
  return write(verdict);
}

/** Checks every field of a verdict's JSON, offline. It throws a `VerificationError` unless all follow from the proof. */
export function verify(json: string, caPem: string): ProvenVerdict {
  const trust = new Trust(caPem);
  try {
    check(json.length <= MAX_JSON_LENGTH, "it is too long");
    const text = json.replace(/^\uFEFF/, "");
    const root = parse(text).body;
    const proof = member(root, "proof");
    check(proof?.type === "String", "it has no proof");
    const proven = trust.verify(fromBinary(ProofSchema, Buffer.from(proof.value, "base64")));
    trust.checkNotDisowned(proven.proof);
    const rejected = member(root, "rejected");
    const ours = rejected && { digest: hashIn(rejected, "digest"), change: hashIn(rejected, "change") };
    check(!ours || ours.digest.some(Boolean) || ours.change.some(Boolean), "it names no rejected contents");
    const verdict = judge(proven, ours);
    check(verdict, "a refusal is no verdict");
    // Protobuf has many spellings of one proof, so only its base64 has to be canonical.
    let expected = { ...verdict, proof: Buffer.from(proof.value, "base64").toString("base64") };
    const authorProof = member(root, "author_proof");
    if (authorProof?.type === "String" && expected.outcome === "committed") {
      const exported = Buffer.from(authorProof.value, "base64");
      const authorship = trust.verify(fromBinary(ProofSchema, exported));
      trust.checkNotDisowned(authorship.proof);
      expected = { ...attribute(expected, proven.statement, authorship), author_proof: exported.toString("base64") };
    }
    compare(text, root, expected, "verdict");
    return expected;
  } catch (cause) {
    throw new VerificationError(`not a sound verdict: ${messageOf(cause)}`, { cause });
  }
}

function write(value: unknown): string {
  if (typeof value === "bigint") return value.toString();
  if (typeof value !== "object" || value === null) return JSON.stringify(value);
  const members = Object.entries(value).map(([name, inner]) => `${JSON.stringify(name)}:${write(inner)}`);
  return `{${members.join(",")}}`;
}

function member(node: ValueNode, name: string): ValueNode | undefined {
  if (node.type !== "Object") return undefined;
  return node.members.find((found) => found.name.type === "String" && found.name.value === name)?.value;
}

function hashIn(node: ValueNode, name: string): Bytes {
  const hash = member(node, name);
  if (!hash) return EMPTY;
  check(hash.type === "String" && /^[\da-f]{64}$/.test(hash.value), `the rejected ${name} is not a hash`);
  return Buffer.from(hash.value, "hex");
}

function compare(text: string, node: ValueNode | undefined, expected: unknown, path: string): void {
  check(node, `${path} is missing`);
  if (typeof expected === "object" && expected !== null) {
    const fields = Object.entries(expected);
    for (const [name, value] of fields) compare(text, member(node, name), value, `${path}.${name}`);
    check(node.type === "Object" && node.members.length === fields.length, `${path} has an added or repeated field`);
  } else {
    const written = node.type === "String" ? write(node.value) : text.slice(node.loc.start.offset, node.loc.end.offset);
    check(written === write(expected), `${path} is not what the proof says`);
  }
}
