// Requests that may have been sent and have no verdict yet, one in each file.
import { randomUUID } from "node:crypto";
import { access, mkdir, open, readFile, readdir, rename, rm, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { type Bytes, concat, equal, field, hex, sha256 } from "./bytes.js";
import { type Transaction, TransactionSchema } from "./gen/client_pb.js";
import type { Subject } from "./seal.js";

export interface Intent {
  readonly object: string;
  readonly transaction: Transaction;
}

/** A file holds H(body) ‖ body, where the body is field(object) ‖ transaction. */
export class Intents {
  readonly #directory: string;
  #made = Promise.resolve();

  private constructor(directory: string) {
    this.#directory = directory;
  }

  /** `directory` is absolute. If it is read-only or its disk is full, only saving fails, so that reads work. */
  static async open(directory: string): Promise<Intents> {
    const intents = new Intents(directory);
    try {
      await makeDurably(directory);
    } catch (error) {
      if (!["EROFS", "EACCES", "EPERM", "ENOSPC", "EDQUOT"].includes(codeOf(error))) throw error;
    }
    return intents;
  }

  /** Returns once the intent is durable. */
  async save({ object, transaction }: Intent): Promise<void> {
    // It may never have been made, or have been removed since. Every save waits until one has made it durably.
    this.#made = this.#made.catch(() => makeDurably(this.#directory)).then(() => access(this.#directory).catch(() => makeDurably(this.#directory)));
    await this.#made;
    const body = concat(field(object), toBinary(TransactionSchema, transaction));
    const temporary = join(this.#directory, `${randomUUID()}.tmp`);
    try {
      await writeFile(temporary, concat(sha256(body), body), { mode: 0o600, flush: true });
      await rename(temporary, this.#path({ object, id: transaction.id }));
    } catch (error) {
      await rm(temporary, { force: true });
      throw error;
    }
    await sync(this.#directory);
  }

  async find(subject: Subject): Promise<Intent | undefined> {
    const intent = await read(this.#path(subject));
    // Its writer synced the file before naming it, but may have died before syncing the name.
    if (intent) await sync(this.#directory);
    return intent;
  }

  async isDamaged(subject: Subject): Promise<boolean> {
    const file = await readIfThere(this.#path(subject));
    return file !== undefined && !isSound(file);
  }

  async drop(subject: Subject): Promise<void> {
    await rm(this.#path(subject), { force: true });
  }

  /** A damaged intent is listed too. Its object is empty if the damage is in that name. */
  async list(): Promise<(Subject & { damaged: boolean })[]> {
    const subjects = [];
    for (const name of await this.#names()) {
      const path = join(this.#directory, name);
      const file = await readIfThere(path);
      if (!file) continue;
      const subject = { object: objectIn(file), id: Buffer.from(name.slice(0, 32), "hex") };
      subjects.push({ ...subject, ...(this.#path(subject) !== path && { object: "" }), damaged: !isSound(file) });
    }
    return subjects;
  }

  /** Says whether any object has an intent with this ID. */
  async knows(id: Bytes): Promise<boolean> {
    return (await this.#names()).some((name) => name.startsWith(hex(id)));
  }

  async #names(): Promise<string[]> {
    const names = await readdir(this.#directory).catch((error: unknown) => {
      if (codeOf(error) === "ENOENT") return [];
      throw error;
    });
    return names.filter((name) => name.endsWith(".intent")).sort();
  }

  #path({ object, id }: Subject): string {
    return join(this.#directory, `${hex(id)}-${hex(sha256(object))}.intent`);
  }
}

async function read(path: string): Promise<Intent | undefined> {
  const file = await readIfThere(path);
  if (!file) return undefined;
  if (!isSound(file)) throw new Error(`the intent ${path} is damaged: resolve its ID, or remove it and commit again with the same ID`);
  return { object: objectIn(file), transaction: fromBinary(TransactionSchema, file.subarray(34 + file.readUInt16BE(32))) };
}

async function readIfThere(path: string): Promise<Buffer | undefined> {
  try {
    return await readFile(path);
  } catch (error) {
    if (codeOf(error) === "ENOENT") return undefined;
    throw error;
  }
}

function isSound(file: Buffer): boolean {
  return equal(sha256(file.subarray(32)), file.subarray(0, 32));
}

function objectIn(file: Buffer): string {
  return file.length < 34 ? "" : file.toString("utf8", 34, 34 + file.readUInt16BE(32));
}

function codeOf(error: unknown): string {
  return (error as NodeJS.ErrnoException).code ?? "";
}

async function makeDurably(directory: string): Promise<void> {
  const firstMade = await mkdir(directory, { recursive: true, mode: 0o700 });
  for (let made = directory; made.length >= (firstMade ?? directory).length; made = dirname(made)) await sync(dirname(made));
}

async function sync(directory: string): Promise<void> {
  // Windows flushes only a handle that may write, and no other system opens a directory for that.
  const handle = await open(directory, process.platform === "win32" ? "r+" : "r");
  try {
    await handle.sync();
  } finally {
    await handle.close();
  }
}
