// Requests that may have been sent and have no verdict yet, one in each file.
import { randomUUID } from "node:crypto";
import { mkdir, open, readFile, readdir, rename, rm, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { concat, equal, field, hex, sha256 } from "./bytes.js";
import { type Transaction, TransactionSchema } from "./gen/client_pb.js";
import type { Subject } from "./seal.js";

export interface Intent {
  readonly object: string;
  readonly transaction: Transaction;
}

/** A file holds H(body) ‖ body, where the body is field(object) ‖ transaction. */
export class Intents {
  readonly #directory: string;
  /** Set if the directory could not be made, because its place is read-only. */
  #unmade = false;

  private constructor(directory: string) {
    this.#directory = directory;
  }

  /** `directory` is absolute. If it is read-only, only saving fails, so that reads work. */
  static async open(directory: string): Promise<Intents> {
    const intents = new Intents(directory);
    try {
      await makeDurably(directory);
    } catch (error) {
      if (!["EROFS", "EACCES", "EPERM"].includes(codeOf(error))) throw error;
      intents.#unmade = true;
    }
    return intents;
  }

  /** Returns once the intent is durable. */
  async save({ object, transaction }: Intent): Promise<void> {
    if (this.#unmade) await makeDurably(this.#directory);
    this.#unmade = false;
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

  async drop(subject: Subject): Promise<void> {
    await rm(this.#path(subject), { force: true });
  }

  async list(): Promise<Subject[]> {
    const subjects: Subject[] = [];
    const names = await readdir(this.#directory).catch((error: unknown) => {
      if (this.#unmade && codeOf(error) === "ENOENT") return [];
      throw error;
    });
    for (const name of names.sort()) {
      const intent = name.endsWith(".intent") ? await read(join(this.#directory, name)) : undefined;
      if (intent) subjects.push({ object: intent.object, id: Buffer.from(intent.transaction.id) });
    }
    return subjects;
  }

  #path({ object, id }: Subject): string {
    return join(this.#directory, `${hex(id)}-${hex(sha256(object))}.intent`);
  }
}

async function read(path: string): Promise<Intent | undefined> {
  let file: Buffer;
  try {
    file = await readFile(path);
  } catch (error) {
    if (codeOf(error) === "ENOENT") return undefined;
    throw error;
  }
  const body = file.subarray(32);
  if (!equal(sha256(body), file.subarray(0, 32))) {
    throw new Error(`the intent ${path} is damaged: remove it, and commit again with the same ID`);
  }
  const end = 2 + body.readUInt16BE();
  return { object: body.toString("utf8", 2, end), transaction: fromBinary(TransactionSchema, body.subarray(end)) };
}

function codeOf(error: unknown): string {
  return (error as NodeJS.ErrnoException).code ?? "";
}

async function makeDurably(directory: string): Promise<void> {
  const firstMade = await mkdir(directory, { recursive: true, mode: 0o700 });
  for (let made = directory; made.length >= (firstMade ?? directory).length; made = dirname(made)) await sync(dirname(made));
}

async function sync(directory: string): Promise<void> {
  const handle = await open(directory, "r");
  try {
    await handle.sync();
  } finally {
    await handle.close();
  }
}
