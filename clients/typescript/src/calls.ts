// The protocol's calls on one object, with their proofs verified.
import { randomBytes } from "node:crypto";
import { type Bytes, equal } from "./bytes.js";
import type { RequestInit } from "./connection.js";
import { LossError, check } from "./errors.js";
import { type Keys, type Reply, Reply_Status as Status, type Transaction } from "./gen/client_pb.js";
import type { Heads } from "./heads.js";
import { checkObjectName } from "./names.js";
import { type Nodes, statusError } from "./nodes.js";
import { saltOf } from "./seal.js";
import { type Head, type Kind, sameHead } from "./statement.js";
import type { Deadline } from "./time.js";
import type { Proven, Trust } from "./trust.js";

type Call = RequestInit["call"];

export interface Cluster {
  readonly nodes: Nodes;
  readonly trust: Trust;
  readonly heads: Heads;
}

/** A reply, with its first proof. */
export interface Answer extends Proven {
  readonly reply: Reply;
}

/** It lasts for one of the client's operations, so its keys are always fresh. */
export class Calls {
  #keys: Keys | undefined;

  constructor(
    readonly cluster: Cluster,
    readonly object: string,
    readonly deadline: Deadline,
  ) {
    checkObjectName(object);
  }

  /** The first reply brings them. */
  get keys(): Keys {
    check(this.#keys, "the reply has no keys");
    return this.#keys;
  }

  prepare(): Promise<Reply> {
    return this.#call(() => ({ case: "prepare", value: {} }), (reply) => reply);
  }

  commit(transaction: Transaction): Promise<Answer> {
    return this.#decide({ case: "commit", value: transaction }, transaction.id, ["receipt", "closure", "refusal"]);
  }

  resolve(id: Bytes): Promise<Answer> {
    return this.#decide({ case: "resolve", value: { id } }, id, ["receipt", "closure"]);
  }

  /** Gets a fresh state. With `from`, that version and its contents follow in the reply. */
  read(from?: bigint): Promise<Answer> {
    const range = from === undefined ? {} : { from, limit: 1, contents: true };
    let nonce: Bytes;
    const next = (): Call => {
      nonce = randomBytes(16);
      return { case: "read", value: { nonce, ...range } };
    };
    return this.#call(next, (reply, seen) => {
      const state = this.proven(reply, 0, ["state"], nonce);
      const { head } = state.statement;
      if (seen && head.version <= seen.statement.head.version && !sameHead(head, seen.statement.head)) return undefined;
      this.cluster.heads.note(state, seen);
      return { ...state, reply };
    });
  }

  /** Verifies one of a reply's proofs, and that it is about what was asked. */
  proven(reply: Reply, index: number, kinds: Kind[], id?: Bytes): Proven {
    const proof = reply.proofs[index];
    check(proof, "the reply lacks a proof");
    const { statement } = this.cluster.trust.verify(proof);
    check(statement.object === this.object, "the proof is about another object");
    check(kinds.includes(statement.kind), `the proof is a ${statement.kind}, not a ${kinds.join(" or ")}`);
    check(!id || equal(statement.id, id), "the proof answers another request");
    return { statement, proof };
  }

  /** Adds the salt that a verdict's exported proof has. */
  salted({ statement, proof }: Proven): Proven {
    return { statement, proof: { ...proof, salt: saltOf(this.keys.secret, statement) } };
  }

  #decide(call: Call, id: Bytes, kinds: Kind[]): Promise<Answer> {
    return this.#call(() => call, (reply, seen) => {
      const proven = this.proven(reply, 0, kinds, id);
      this.cluster.heads.note(proven, seen);
      return { ...this.salted(proven), reply };
    });
  }

  /** `accept` takes an OK reply, and returns nothing if that contradicts the request's seen head. */
  async #call<T>(next: () => Call, accept: (reply: Reply, seen: Proven | undefined) => T | undefined): Promise<T> {
    const { object, deadline } = this;
    const { nodes, heads } = this.cluster;
    let vouched: { head: Head; epoch: number } | undefined;
    for (let tries = 0; ; tries++) {
      const loss = heads.losses.get(object);
      if (loss) throw loss;
      const seen = heads.get(object);
      const seenEpoch = seen && vouched && sameHead(vouched.head, seen.statement.head) ? vouched.epoch : seen?.statement.epoch;
      const request = { object, call: next(), seen: seen?.statement.head, seenEpoch, keyGeneration: this.#keys?.active };
      const reply = await nodes.ask(request, deadline);
      // Another call has heard from a later epoch meanwhile, so this answer may be of a lost version.
      if ((heads.get(object)?.statement.epoch ?? 0) > Math.max(seenEpoch ?? 0, seen?.statement.epoch ?? 0)) continue;
      if (reply.status === Status.OK) {
        if (reply.keys && reply.keys.active >= (this.#keys?.active ?? 0n)) this.#keys = reply.keys;
        const accepted = accept(reply, seen);
        if (accepted) return accepted;
      } else if (reply.status !== Status.DIVERGED) {
        throw statusError(reply);
      }
      check(seen, "the shard says that it lacks a head, but none was sent");
      const epoch = await this.#sendEvidence(seen);
      vouched = epoch === undefined ? undefined : { head: seen.statement.head, epoch };
      await deadline.backOff(tries);
    }
  }

  /** Returns the shard's epoch, if it has the head after all. */
  async #sendEvidence({ statement: seen, proof }: Proven): Promise<number | undefined> {
    const { object, deadline } = this;
    const { nodes, heads } = this.cluster;
    const reply = await nodes.ask({ object, call: { case: "evidence", value: proof } }, deadline);
    if (reply.status !== Status.OK) throw statusError(reply);
    if (reply.proofs.length === 0) return reply.fence?.epoch;
    const loss = this.proven(reply, 0, ["loss", "bare loss", "possible loss"]).statement;
    check(equal(loss.digest, seen.head.hash) && loss.epoch > seen.epoch, "the loss is not of the head that this client has seen");
    // The application may have acknowledged it while this call was under way.
    const current = heads.get(object)?.statement.head;
    if (current && sameHead(current, seen.head)) {
      const surviving = loss.kind === "loss" ? loss.head.version : undefined;
      heads.losses.set(object, new LossError(object, seen.head.version, surviving, loss.kind === "possible loss"));
    }
    return undefined;
  }
}
