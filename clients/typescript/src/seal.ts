// Digests, encryption and bindings.
import { createCipheriv, createDecipheriv, createHmac, randomBytes } from "node:crypto";
import { create } from "@bufbuild/protobuf";
import { type Bytes, EMPTY, concat, equal, field, sha256, u64, unsigned } from "./bytes.js";
import { VerificationError, check } from "./errors.js";
import { type Keys, type Transaction, type Wrap, WrapSchema, type Writer } from "./gen/client_pb.js";
import type { Statement } from "./statement.js";

const CIPHER = "chacha20-poly1305";
const NONCE_BYTES = 12;
const TAG_BYTES = 16;
const KEY_BYTES = 32;
const BLANK_WRAP = Buffer.alloc(NONCE_BYTES + KEY_BYTES + TAG_BYTES);

/** One change to one object. */
export interface Subject {
  readonly object: string;
  readonly id: Bytes;
}

export function saltOf(secret: Bytes, { object, id }: Subject): Bytes {
  return createHmac("sha256", "ledgerlock/1/salt").update(secret).update(id).update(object).digest();
}

/** A change's contents, or `null` for a deletion. */
export type Contents = Bytes | null;

export const DELETION_DIGEST = sha256("ledgerlock/1/deletion\0");

export function digestOf(salt: Bytes, contents: Contents): Bytes {
  return contents === null ? DELETION_DIGEST : sha256("ledgerlock/1/contents\0", salt, contents);
}

/** Only the test vectors replace `random`. */
export function seal(
  keys: Keys,
  subject: Subject,
  contents: Contents,
  random: (length: number) => Bytes = randomBytes,
): Pick<Transaction, "digest" | "ciphertext" | "wraps"> {
  const dataKey = random(KEY_BYTES);
  return {
    digest: digestOf(saltOf(keys.secret, subject), contents),
    ciphertext: encrypt(dataKey, additionalData(0n, subject), contents ?? EMPTY, random(NONCE_BYTES)),
    wraps: wrapsOf(keys, subject, dataKey, random),
  };
}

function wrapsOf(keys: Keys, subject: Subject, dataKey: Bytes, random: (length: number) => Bytes): Wrap[] {
  const wrap = (key: Bytes, generation: bigint): Wrap =>
    create(WrapSchema, { generation, dataKey: encrypt(key, additionalData(generation, subject), dataKey, random(NONCE_BYTES)) });
  return [wrap(keys.activeKey, keys.active), wrap(keys.nextKey, keys.next)];
}

/** Turns the wraps for these keys into provisional ones, for when the next generation has become the active one. */
export function provisionalWraps(keys: Keys, wraps: Wrap[]): Wrap[] {
  return [...wraps.slice(1), create(WrapSchema, { generation: keys.next + 1n, dataKey: BLANK_WRAP })];
}

export function isProvisional({ wraps: [, second] }: Transaction): boolean {
  return second !== undefined && equal(second.dataKey, BLANK_WRAP);
}

export function isRetired({ wraps }: Transaction, keys: Keys): boolean {
  return wraps.every(({ generation }) => generation < keys.active);
}

/** Returns the key of a transaction's first wrap, if it is one of these. */
export function firstKeyOf({ wraps: [first] }: Transaction, keys: Keys): Bytes | undefined {
  if (first?.generation === keys.active) return keys.activeKey;
  return first?.generation === keys.next ? keys.nextKey : undefined;
}

/** Wraps a transaction's data key for other keys. It returns nothing unless those or `oldKey` have the key of its first wrap. */
export function rewrap(keys: Keys, subject: Subject, transaction: Transaction, oldKey: Bytes | undefined): Transaction | undefined {
  const [first] = transaction.wraps;
  const key = firstKeyOf(transaction, keys) ?? oldKey;
  if (!first || !key) return undefined;
  const dataKey = decrypt(key, additionalData(first.generation, subject), first.dataKey);
  return { ...transaction, wraps: wrapsOf(keys, subject, dataKey, randomBytes) };
}

/** Returns a stored transaction's contents, if they are the receipt's. */
export function unseal(cluster: Bytes, receipt: Statement, stored: Transaction, key: Bytes, secret: Bytes): Buffer {
  check(equal(bindingOf(cluster, receipt.object, stored), receipt.binding), "the transaction is not the receipt's");
  const wrap = stored.wraps.find(({ generation }) => generation === receipt.keyGeneration);
  check(wrap, "the transaction has no wrap for the receipt's key generation");
  const dataKey = decrypt(key, additionalData(wrap.generation, receipt), wrap.dataKey);
  const contents = decrypt(dataKey, additionalData(0n, receipt), stored.ciphertext);
  check(equal(digestOf(saltOf(secret, receipt), contents), receipt.digest), "the contents are not the receipt's");
  return contents;
}

export function bindingOf(cluster: Bytes, object: string, transaction: Transaction): Bytes {
  const { id, attempt, digest, change, expected, writer, replaces, wraps, ciphertext } = transaction;
  return sha256(
    "ledgerlock/1/binding\0",
    cluster,
    field(object),
    field(id),
    unsigned(4, attempt),
    field(digest),
    field(change),
    u64(expected?.version ?? 0n),
    field(expected?.hash ?? ""),
    writerBytes(writer),
    writerBytes(replaces),
    unsigned(1, wraps.length),
    ...wraps.map((wrap) => concat(u64(wrap.generation), wrap.dataKey.length > 0 ? sha256(wrap.dataKey) : wrap.hash)),
    sha256(ciphertext),
  );
}

function writerBytes(writer: Writer | undefined): Bytes {
  return writer ? concat("\x01", unsigned(4, writer.epoch), u64(writer.number), u64(writer.nonce)) : concat("\x00");
}

function additionalData(generation: bigint, { object, id }: Subject): Bytes {
  return concat(u64(generation), id, object);
}

function encrypt(key: Bytes, additional: Bytes, plain: Bytes, nonce: Bytes): Bytes {
  const cipher = createCipheriv(CIPHER, key, nonce, { authTagLength: TAG_BYTES });
  cipher.setAAD(additional, { plaintextLength: plain.length });
  return concat(nonce, cipher.update(plain), cipher.final(), cipher.getAuthTag());
}

function decrypt(key: Bytes, additional: Bytes, sealed: Bytes): Buffer {
  try {
    const body = sealed.subarray(NONCE_BYTES, -TAG_BYTES);
    const decipher = createDecipheriv(CIPHER, key, sealed.subarray(0, NONCE_BYTES), { authTagLength: TAG_BYTES });
    decipher.setAAD(additional, { plaintextLength: body.length });
    decipher.setAuthTag(sealed.subarray(-TAG_BYTES));
    return concat(decipher.update(body), decipher.final());
  } catch (cause) {
    throw new VerificationError("the sealed contents don't open", { cause });
  }
}
