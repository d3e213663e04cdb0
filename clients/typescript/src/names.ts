// The names of objects and of changes.
import { randomBytes } from "node:crypto";
import { type Bytes, hex } from "./bytes.js";

export function isObjectName(name: string): boolean {
  const bytes = Buffer.from(name);
  // A lone surrogate has no UTF-8, and would silently name another object.
  return bytes.length >= 1 && bytes.length <= 512 && bytes.toString() === name;
}

export function checkObjectName(name: string): void {
  if (!isObjectName(name)) throw new RangeError("an object's name must be 1 to 512 bytes of UTF-8");
}

export function mintId(timeMs: number): Bytes {
  const id = randomBytes(16);
  id.writeUIntBE(timeMs, 0, 6);
  id.writeUInt8(0x70 | (id.readUInt8(6) & 0x0f), 6);
  id.writeUInt8(0x80 | (id.readUInt8(8) & 0x3f), 8);
  return id;
}

export function formatId(id: Bytes): string {
  return hex(id).replace(/^(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}

export function parseId(text: string): Bytes {
  if (!/^[\da-f]{8}-[\da-f]{4}-7[\da-f]{3}-[89ab][\da-f]{3}-[\da-f]{12}$/i.test(text)) {
    throw new RangeError(`the ID ${JSON.stringify(text)} is not a UUIDv7`);
  }
  return Buffer.from(text.replaceAll("-", ""), "hex");
}
