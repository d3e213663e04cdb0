// Every vector in docs/internals/protocol-vectors.json.
import assert from "node:assert/strict";
import crypto, { X509Certificate } from "node:crypto";
import fs, { mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { syncBuiltinESMExports } from "node:module";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { hex, inFull, sha256 } from "../src/bytes.js";
import { Calls } from "../src/calls.js";
import type { RequestInit } from "../src/connection.js";
import { frame } from "../src/frames.js";
import { HelloSchema, KeysSchema, ProofSchema, ReplySchema, RequestSchema, TransactionSchema } from "../src/gen/client_pb.js";
import { Notices } from "../src/notice.js";
import { Races } from "../src/races.js";
import { Heads } from "../src/heads.js";
import { LossError, VerificationError, matchesContents, stringify, verify } from "../src/index.js";
import { parseId } from "../src/names.js";
import type { Nodes } from "../src/nodes.js";
import { get } from "../src/read.js";
import { DELETION_DIGEST, bindingOf, saltOf, seal, unseal } from "../src/seal.js";
import { KINDS, REASONS, parseStatement } from "../src/statement.js";
import { Deadline } from "../src/time.js";
import { Trust, certificateId } from "../src/trust.js";

type Strings<Keys extends string> = Record<Keys, string>;
type Sealing = Strings<"name" | "object" | "id" | "secret" | "contents" | "data_key" | "nonce" | "salt" | "digest"> &
  Strings<"description" | "change" | "ciphertext" | "binding" | "binding_input" | "request_frame" | "stored_transaction"> & {
    wraps: Strings<"generation" | "object_key" | "nonce" | "wrapped">[];
  };
interface Vectors {
  certificates: Strings<"ca" | "signer" | "client" | "foreign_signer">;
  cluster: string;
  signer_id: string;
  deletion_digest: string;
  hello_frame: string;
  node_hello_frame: string;
  read: Strings<"request_frame" | "reply_frame" | "contents">;
  locate: Strings<"object" | "hash">;
  sealings: Sealing[];
  compressed: Strings<"plain_form" | "binding" | "contents">;
  statements: Strings<"encoded">[];
  bad_statements: Strings<"encoded" | "flaw">[];
  proofs: Strings<"exported" | "statement">[];
  bad_proofs: Strings<"exported" | "flaw">[];
  verdicts: (Strings<"json" | "outcome"> & { matches_first_sealing: boolean })[];
  bad_verdicts: Strings<"json" | "flaw">[];
}

const vectors = JSON.parse(readFileSync(new URL("../../../../docs/internals/protocol-vectors.json", import.meta.url), "utf8")) as Vectors;
const { ca } = vectors.certificates;
const trust = new Trust(ca);
const bytes = (text: string): Buffer => Buffer.from(text, "hex");
const firstContents = bytes(vectors.sealings[0]?.contents ?? assert.fail("no sealings"));
const firstVerdict = vectors.verdicts[0]?.json ?? assert.fail("no verdicts");

function each<Vector extends object>(name: string, list: Vector[], run: (vector: Vector) => void): void {
  assert.notEqual(list.length, 0, `no vectors for ${name}`);
  list.forEach((vector, index) => {
    test(`${name}: ${"flaw" in vector ? String(vector.flaw) : index}`, () => {
      run(vector);
    });
  });
}

test("certificates", () => {
  const signer = new X509Certificate(vectors.certificates.signer);
  assert.equal(hex(trust.cluster), vectors.cluster);
  assert.equal(String(certificateId(signer.raw)), vectors.signer_id);
  trust.checkCertificate(signer, "signer");
  for (const [pem, role] of [
    [vectors.certificates.signer, "node"],
    [vectors.certificates.client, "signer"],
    [vectors.certificates.foreign_signer, "signer"],
  ] as const) {
    assert.throws(() => {
      trust.checkCertificate(new X509Certificate(pem), role);
    }, VerificationError);
  }
});

test("each side's Hello, and an object's hash", () => {
  const { wireFormat, timeMs, nodes } = fromBinary(HelloSchema, bytes(vectors.node_hello_frame).subarray(4));
  assert.deepEqual([wireFormat, timeMs, nodes?.addresses], [1, 1799164709456n, ["node-2.example:7000"]]);
  assert.equal(hex(frame(HelloSchema, { wireFormat: 1 })), vectors.hello_frame);
  assert.equal(String(sha256(vectors.locate.object).readBigUInt64BE()), vectors.locate.hash);
});

each("sealing", vectors.sealings, (vector) => {
  const subject = { object: vector.object, id: parseId(vector.id) };
  const secret = bytes(vector.secret);
  const salt = saltOf(secret, subject);
  assert.equal(hex(salt), vector.salt);
  if (vector.change) assert.equal(hex(sha256("ledgerlock/1/change\0", salt, bytes(vector.description))), vector.change);

  const [active, next = active] = vector.wraps;
  assert.ok(active && next);
  const keys = create(KeysSchema, {
    secret,
    active: BigInt(active.generation),
    activeKey: bytes(active.object_key),
    next: BigInt(next.generation),
    nextKey: bytes(next.object_key),
  });
  const randomness = [vector.data_key, vector.nonce, active.nonce, next.nonce];
  const sealed = seal(keys, subject, bytes(vector.contents), () => bytes(randomness.shift() ?? ""));
  const wraps = sealed.wraps.slice(0, vector.wraps.length);
  assert.deepEqual(
    [sealed.digest, sealed.ciphertext, ...wraps.map((wrap) => wrap.dataKey)].map(hex),
    [vector.digest, vector.ciphertext, ...vector.wraps.map((wrap) => wrap.wrapped)],
  );

  const request = fromBinary(RequestSchema, bytes(vector.request_frame).subarray(4));
  assert.ok(request.call.case === "commit");
  const transaction = Object.assign(request.call.value, sealed, { wraps });
  assert.equal(hex(frame(RequestSchema, request)), vector.request_frame);
  assert.equal(hex(bindingOf(trust.cluster, vector.object, transaction)), vector.binding);
  assert.equal(hex(sha256(bytes(vector.binding_input))), vector.binding);

  const stored = fromBinary(TransactionSchema, bytes(vector.stored_transaction));
  const kept = vector.wraps.find((_, index) => stored.wraps[index]?.dataKey.length);
  assert.ok(kept);
  const receipt = {
    ...parseStatement(bytes(vectors.statements[0]?.encoded ?? ""), trust.cluster),
    ...subject,
    binding: bytes(vector.binding),
    digest: bytes(vector.digest),
    keyGeneration: BigInt(kept.generation),
  };
  const key = bytes(kept.object_key);
  assert.equal(hex(unseal(trust.cluster, receipt, stored, key, secret)), vector.contents);
  assert.throws(() => unseal(trust.cluster, receipt, { ...stored, attempt: 9 }, key, secret), /transaction is not the receipt's/);
  assert.throws(() => unseal(trust.cluster, receipt, stored, secret, secret), /don't open/);
  assert.throws(() => unseal(trust.cluster, receipt, stored, key, key), /contents are not the receipt's/);
});

test("the digest of a deletion", () => {
  assert.equal(hex(DELETION_DIGEST), vectors.deletion_digest);
});

test("a read", async (t) => {
  const { tag, object, call } = fromBinary(RequestSchema, bytes(vectors.read.request_frame).subarray(4));
  assert.ok(call.case === "read");
  const directory = mkdtempSync(join(tmpdir(), "ledgerlock-"));
  const random = t.mock.method(crypto, "randomBytes", () => call.value.nonce);
  syncBuiltinESMExports();
  t.after(() => {
    random.mock.restore();
    syncBuiltinESMExports();
    rmSync(directory, { recursive: true });
  });

  const reply = fromBinary(ReplySchema, bytes(vectors.read.reply_frame).subarray(4));
  for (const proof of reply.proofs) Object.assign(proof, { format: 1, certificate: reply.certificates[0] });
  const nodes: Pick<Nodes, "ask"> = {
    ask(request: RequestInit) {
      assert.equal(hex(frame(RequestSchema, { ...create(RequestSchema, request), tag })), vectors.read.request_frame);
      return Promise.resolve(reply);
    },
  };
  const cluster = { nodes: nodes as Nodes, trust, heads: new Heads(directory, trust), notices: new Notices(nodes as Nodes, `${directory}.json`), races: new Races() };
  const version = await get(new Calls(cluster, object, new Deadline(30_000)), 0n);
  assert.equal(version.status === "found" && hex(version.contents), vectors.read.contents);
});

test("heads on a disk that takes no change leave no files, and let a loss be acknowledged", (t) => {
  const directory = mkdtempSync(join(tmpdir(), "ledgerlock-"));
  t.after(() => {
    t.mock.restoreAll();
    syncBuiltinESMExports();
    rmSync(directory, { recursive: true });
  });
  const refuse = (call: "rmSync" | "renameSync"): (() => void) => {
    const { mock } = t.mock.method(fs, call, () => {
      throw new Error("the disk refuses");
    });
    syncBuiltinESMExports();
    return () => {
      mock.restore();
      syncBuiltinESMExports();
    };
  };
  const proofs = vectors.proofs.map(({ exported }) => trust.verify(fromBinary(ProofSchema, bytes(exported))));
  const proven = proofs.find(({ statement }) => statement.kind === "receipt");
  assert.ok(proven);
  const { object, head } = proven.statement;

  const mend = refuse("renameSync");
  new Heads(directory, trust).note(proven, undefined);
  assert.deepEqual(readdirSync(directory), []);
  mend();

  const heads = new Heads(directory, trust);
  heads.note(proven, undefined);
  heads.losses.set(object, new LossError(object, head.version, 0n, false));
  refuse("rmSync");
  heads.acknowledgeLoss(object);
  assert.equal(heads.get(object), undefined);
  assert.equal(new Heads(directory, trust).get(object)?.statement.head.version, head.version);
});

test("a head that the disk has refused is saved later, unless its loss has been acknowledged", (t) => {
  const root = mkdtempSync(join(tmpdir(), "ledgerlock-"));
  t.after(() => {
    rmSync(root, { recursive: true });
  });
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const proofs = vectors.proofs.map(({ exported }) => trust.verify(fromBinary(ProofSchema, bytes(exported))));
  const proven = proofs.find(({ statement }) => statement.kind === "receipt");
  assert.ok(proven);
  const { object, head } = proven.statement;

  for (const ending of ["waits", "closes", "acknowledges"]) {
    const directory = join(root, ending);
    fs.writeFileSync(directory, ""); // A file in the directory's place makes every write fail.
    const heads = new Heads(directory, trust);
    heads.note(proven, undefined);
    t.mock.timers.tick(1000);
    rmSync(directory);
    if (ending === "acknowledges") {
      heads.losses.set(object, new LossError(object, head.version, 0n, false));
      heads.acknowledgeLoss(object);
    }
    if (ending === "closes") heads.close();
    else t.mock.timers.tick(1000);
    assert.equal(new Heads(directory, trust).get(object)?.statement.head.version, ending === "acknowledges" ? undefined : head.version, ending);
  }
});

test("the plain form of a compressed transaction", () => {
  const { object, id, secret, wraps } = vectors.sealings[0] ?? assert.fail("no sealings");
  const wrap = wraps[0] ?? assert.fail("no wraps");
  const plain = fromBinary(TransactionSchema, bytes(vectors.compressed.plain_form));
  const receipt = {
    ...parseStatement(bytes(vectors.statements[0]?.encoded ?? ""), trust.cluster),
    object,
    id: parseId(id),
    binding: bytes(vectors.compressed.binding),
    digest: plain.digest,
    keyGeneration: BigInt(wrap.generation),
  };
  assert.equal(hex(unseal(trust.cluster, receipt, plain, bytes(wrap.object_key), bytes(secret))), vectors.compressed.contents);
});

test("no kind of vector goes untested", () => {
  const tested = ["certificates", "cluster", "signer_id", "hello_frame", "node_hello_frame", "locate", "sealings", "read", "deletion_digest"];
  const pairs = ["statements", "proofs", "verdicts"].flatMap((name) => [name, `bad_${name}`]);
  const optional = ["compressed", "difference"]; // This client asks for neither, so it is sent only the plain form.
  assert.deepEqual(Object.keys(vectors).sort(), [...tested, ...pairs, ...optional].sort());
});

each("statement", vectors.statements, ({ encoded, ...expected }) => {
  const parsed = parseStatement(bytes(encoded), trust.cluster);
  const actual = {
    kind: [...KINDS].find(([, name]) => name === parsed.kind)?.[0],
    reason: REASONS.indexOf(parsed.reason),
    object: parsed.object,
    id: hex(parsed.id),
    binding: hex(inFull(parsed.binding)),
    digest: hex(inFull(parsed.digest)),
    change: hex(inFull(parsed.change)),
    previous: hex(inFull(parsed.previous)),
    hash: hex(inFull(parsed.head.hash)),
    version: String(parsed.head.version),
    attempt: parsed.attempt,
    fence: { epoch: parsed.fence.epoch, number: String(parsed.fence.number), nonce: String(parsed.fence.nonce) },
    key_generation: String(parsed.keyGeneration),
    shard: parsed.shard,
    epoch: parsed.epoch,
    index: String(parsed.index),
    time_ms: String(parsed.timeMs),
    ...(parsed.author !== undefined && { author: parsed.author }),
  };
  assert.deepEqual(actual, expected);
});

each("bad statement", vectors.bad_statements, ({ encoded }) => {
  assert.throws(() => parseStatement(bytes(encoded), trust.cluster), VerificationError);
});

each("proof", vectors.proofs, ({ exported, statement }) => {
  const proven = trust.verify(fromBinary(ProofSchema, bytes(exported)));
  assert.deepEqual(proven.statement, parseStatement(bytes(statement), trust.cluster));
});

each("bad proof", vectors.bad_proofs, ({ exported }) => {
  assert.throws(() => trust.verify(fromBinary(ProofSchema, bytes(exported))), VerificationError);
});

each("verdict", vectors.verdicts, ({ json, outcome, matches_first_sealing }) => {
  const verdict = verify(json, ca);
  assert.equal(verdict.outcome, outcome);
  assert.equal(stringify(verdict), json);
  assert.equal(matchesContents(verdict, firstContents), matches_first_sealing);

  const reordered = Object.fromEntries(Object.entries(JSON.parse(json) as object).reverse());
  const resaved = `\uFEFF${JSON.stringify(reordered, null, "\t").replaceAll("\n", "\r\n").replaceAll("é", "\\u00e9")}\r\n`;
  assert.deepEqual(verify(resaved, ca), verdict);
});

each("bad verdict", vectors.bad_verdicts, ({ json }) => {
  assert.throws(() => verify(json, ca), VerificationError);
});

test("JSON that is no verdict", () => {
  const repeated = firstVerdict.replace('"version":1,', '"version":1,"version":1,');
  const quoted = firstVerdict.replace('"version":1,', '"version":"1",');
  const unknown = stringify({ outcome: "unknown", object: "a", id: "01a2e692-ca4a-7000-a939-248750db694b", cause: "time ran out" });
  for (const json of ["", "null", "[".repeat(100_000), firstVerdict.slice(0, -1), firstVerdict + firstVerdict, repeated, quoted, unknown]) {
    assert.throws(() => verify(json, ca), VerificationError);
  }
});

test("a longer salt doesn't make the end of the contents match", () => {
  const verdict = verify(firstVerdict, ca);
  const proof = fromBinary(ProofSchema, Buffer.from(verdict.proof, "base64"));
  proof.salt = Buffer.concat([proof.salt, firstContents.subarray(0, 4)]);
  const altered = { ...verdict, proof: Buffer.from(toBinary(ProofSchema, proof)).toString("base64") };
  assert.equal(matchesContents(altered, firstContents.subarray(4)), false);
});
