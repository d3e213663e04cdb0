import { resolve as resolvePath } from "node:path";
import { fromBinary } from "@bufbuild/protobuf";
import { type Bytes, hex, sha256 } from "./bytes.js";
import { Calls, type Cluster } from "./calls.js";
import { Disowned } from "./disowned.js";
import { messageOf } from "./errors.js";
import { DisownedNodesSchema } from "./gen/client_pb.js";
import { Heads } from "./heads.js";
import { Intents } from "./intents.js";
import { formatId, mintId, parseId } from "./names.js";
import { Nodes } from "./nodes.js";
import { Notices } from "./notice.js";
import { readProfile } from "./profile.js";
import { Races } from "./races.js";
import { type Version, get } from "./read.js";
import type { Contents } from "./seal.js";
import { Deadline } from "./time.js";
import type { ProvenVerdict, Verdict } from "./verdict.js";
import { commit, resolve } from "./write.js";

const MAX_CONTENTS_BYTES = 1_048_576;

export interface CallOptions {
  /** How long to keep trying. The default is 30 seconds. */
  readonly timeoutMs?: number;
}

export interface CommitOptions extends CallOptions {
  /** The change's ID, from `newId`. Repeating a commit with its ID is always safe. The default is a new one. */
  readonly id?: string;
  /** Commit only on this version, where 0 creates the object. The default is whatever the head is. */
  readonly expect?: bigint;
}

export interface GetOptions extends CallOptions {
  /** From 1. The default is the head. */
  readonly version?: bigint;
  /** Also get the version's author, if it has one. */
  readonly author?: boolean;
}

export interface ResolveOptions extends CallOptions {
  /** The change would create the object, so its name is not misspelt, even if the ID was used on another. */
  readonly creation?: boolean;
}

export class Client {
  readonly #cluster: Cluster;
  readonly #intents: Intents;
  /** A loss of each of these objects has been acknowledged. */
  readonly #acknowledged = new Set<string>();

  private constructor(cluster: Cluster, intents: Intents) {
    this.#cluster = cluster;
    this.#intents = intents;
  }

  /** Reads a profile, and makes the state directory if need be. The first call connects. */
  static async open(profilePath: string, stateDirectory: string): Promise<Client> {
    const profile = await readProfile(profilePath);
    const { trust } = profile;
    const directory = resolvePath(stateDirectory, hex(trust.cluster), trust.rehearsal ? `rehearsal-${trust.rehearsal}` : "");
    const intents = await Intents.open(resolvePath(directory, "intents"));
    const heads = new Heads(resolvePath(directory, "heads"), trust);
    const disowned = new Disowned(directory, trust);
    disowned.add(fromBinary(DisownedNodesSchema, profile.disowned));
    const nodes = new Nodes(profile, () => heads.latestProofs(), disowned);
    const acknowledgement = resolvePath(directory, `acknowledged-${hex(sha256(profile.subject))}.json`);
    return new Client({ nodes, trust, heads, notices: new Notices(nodes, acknowledgement), races: new Races() }, intents);
  }

  /** Mints an ID for a change to this object, dated by the authority's clock. */
  async newId(object: string, options: CallOptions = {}): Promise<string> {
    await this.#operate(object, options, async (calls) => {
      await calls.admit("write");
      await calls.prepare();
    });
    return formatId(mintId(this.#cluster.nodes.clock.now()));
  }

  /**
   * Commits contents as the object's next version. It throws only for a bad argument, or if it
   * has no ID and can't mint one. Any other failure is the outcome `unknown`.
   */
  async commit(object: string, contents: Uint8Array, options: CommitOptions = {}): Promise<Verdict> {
    const copy = Buffer.from(contents); // The caller may reuse its buffer between our attempts.
    if (copy.length > MAX_CONTENTS_BYTES) throw new RangeError(`contents of ${copy.length} bytes are over the limit of 1 MiB`);
    return this.#change(object, copy, options);
  }

  /** Commits a deletion as the object's next version, as `commit` does contents. The object's history stays. */
  async delete(object: string, options: CommitOptions = {}): Promise<Verdict> {
    return this.#change(object, null, options);
  }

  #change(object: string, contents: Contents, options: CommitOptions): Promise<Verdict> {
    return this.#operate(object, options, async (calls) => {
      const { expect } = options;
      checkVersion("expect", expect, 0n);
      const given = options.id === undefined ? undefined : parseId(options.id);
      const view = given ? undefined : await calls.view(expect);
      const id = given ?? mintId(this.#cluster.nodes.clock.now());
      return orUnknown(object, id, commit(calls, this.#intents, { id, contents, expect }, view));
    });
  }

  /** Gets an ID's verdict, and closes the ID if it has none. It throws only for a bad argument. */
  async resolve(object: string, id: string, options: ResolveOptions = {}): Promise<Verdict> {
    const parsed = parseId(id);
    return this.#operate(object, options, (calls) => orUnknown(object, parsed, resolve(calls, this.#intents, parsed, options.creation ?? false)));
  }

  /** Gets a version's verified contents. */
  async get(object: string, options: GetOptions = {}): Promise<Version> {
    checkVersion("version", options.version, 1n);
    return this.#operate(object, options, async (calls) => {
      await calls.admit("read");
      return get(calls, options.version ?? 0n, options.author);
    });
  }

  /** Lists the changes that have an intent in the state directory, and so no known verdict. */
  async pending(): Promise<{ object: string; id: string; damaged?: true }[]> {
    return (await this.#intents.list()).map(({ object, id, damaged }) => ({ object, id: formatId(id), ...(damaged && { damaged }) }));
  }

  /** Drops an intent that can get no verdict, as when `resolve` says `TOO_OLD`. Its outcome stays unknown. */
  async forget(object: string, id: string): Promise<void> {
    await this.#intents.drop({ object, id: parseId(id) });
  }

  /**
   * After a `LossError`, forgets any lost head, so that calls on the object work again. It also acknowledges the loss for this
   * state directory, which covers all objects. That needs the cluster, so if it fails, or is not awaited, the next call does it.
   * Each call that got the error may acknowledge it.
   */
  acknowledgeLoss(object: string, { timeoutMs = 30_000 }: CallOptions = {}): Promise<void> {
    const { heads, notices } = this.#cluster;
    const forName = notices.acknowledge(object);
    if (heads.acknowledgeLoss(object) || forName) this.#acknowledged.add(object);
    else if (!this.#acknowledged.has(object)) throw new Error(`no call has reported a loss of ${JSON.stringify(object)}`);
    const told = forName ? notices.tellCluster(new Deadline(timeoutMs)) : Promise.resolve();
    told.catch(() => undefined); // A caller that does not wait must not be ended by a rejection.
    return told;
  }

  /** Ends the connection, which would keep the process alive. Writes under way become `unknown`. */
  close(): void {
    this.#cluster.nodes.close();
    this.#cluster.heads.close();
  }

  async #operate<T>(object: string, { timeoutMs = 30_000 }: CallOptions, operation: (calls: Calls) => Promise<T>): Promise<T> {
    const calls = new Calls(this.#cluster, object, new Deadline(timeoutMs));
    try {
      return await operation(calls);
    } finally {
      calls.end();
    }
  }
}

function checkVersion(name: string, version: bigint | undefined, least: bigint): void {
  if (version !== undefined && (typeof version !== "bigint" || version < least || version >= 2n ** 64n)) {
    throw new RangeError(`${name} must be a bigint from ${least} to 2^64 - 1`);
  }
}

async function orUnknown(object: string, id: Bytes, verdict: Promise<ProvenVerdict>): Promise<Verdict> {
  try {
    return await verdict;
  } catch (error) {
    return { outcome: "unknown", object, id: formatId(id), cause: messageOf(error) };
  }
}
