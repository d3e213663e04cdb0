// The protocol's notation: ‖, u8 to u64, field and H.
import { createHash } from "node:crypto";

export type Bytes = Uint8Array;

export const EMPTY: Bytes = new Uint8Array();

/** Joins bytes, and strings as UTF-8. */
export function concat(...parts: (Bytes | string)[]): Buffer {
  return Buffer.concat(parts.map((part) => (typeof part === "string" ? Buffer.from(part) : part)));
}

export function sha256(...parts: (Bytes | string)[]): Buffer {
  return parts.reduce((hash, part) => hash.update(part), createHash("sha256")).digest();
}

export function unsigned(length: number, value: number): Buffer {
  const bytes = Buffer.alloc(length);
  bytes.writeUIntBE(value, 0, length);
  return bytes;
}

export function u64(value: bigint): Buffer {
  const bytes = Buffer.alloc(8);
  bytes.writeBigUInt64BE(value);
  return bytes;
}

export function field(value: Bytes | string): Buffer {
  return concat(unsigned(2, Buffer.byteLength(value)), value);
}

export function equal(a: Bytes, b: Bytes): boolean {
  return Buffer.compare(a, b) === 0;
}

export function hex(bytes: Bytes): string {
  return Buffer.from(bytes).toString("hex");
}

/** Writes an absent hash, which is empty everywhere in this client, as 32 zero bytes. */
export function inFull(hash: Bytes): Bytes {
  return hash.length > 0 ? hash : new Uint8Array(32);
}
