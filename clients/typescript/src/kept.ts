// A node keeps the ciphertext of a refused attempt that was slow to upload. The next attempt leaves it out, and so arrives within its turn.
import type { Request } from "./gen/client_pb.js";

/** A kept ciphertext's next attempt is expected within this time. */
const EXPECTED_MS = 1000;
/** A shortened attempt holds large requests up for at most the longest turn. */
const MOST_TURN_MS = 5000;

/** What one connection's node has kept. */
export class Kept {
  readonly #tags = new WeakMap<Uint8Array, bigint>();
  /** Each attempt that is expected or unanswered holds large requests up until its time, by the tag of its ciphertext. */
  readonly #awaited = new Map<bigint, number>();

  note({ call, tag }: Request): void {
    if (call.case !== "commit") return;
    this.#tags.set(call.value.ciphertext, tag);
    this.#awaited.set(tag, performance.now() + EXPECTED_MS);
  }

  has({ call }: Request): boolean {
    return call.case === "commit" && this.#tags.has(call.value.ciphertext);
  }

  /** Each ciphertext serves once. If the node no longer has it, the reply is BUSY, and the next try is whole. */
  shorten(request: Request): Request {
    const { call } = request;
    const tag = call.case === "commit" && this.#tags.get(call.value.ciphertext);
    if (!tag) return request;
    this.#tags.delete(call.value.ciphertext);
    this.#awaited.set(tag, performance.now() + MOST_TURN_MS);
    return { ...request, ciphertextOf: tag, call: { case: "commit", value: { ...call.value, ciphertext: new Uint8Array() } } };
  }

  answered(shortened: Request): void {
    this.#awaited.delete(shortened.ciphertextOf);
  }

  /** Takes the news of an upload, behind which the attempts may be waiting. */
  delayed(): void {
    if (!this.awaitsAttempt) return;
    for (const [tag, until] of this.#awaited) this.#awaited.set(tag, Math.max(until, performance.now() + MOST_TURN_MS));
  }

  /** No large upload may begin meanwhile, or the attempt would miss its turn. */
  get awaitsAttempt(): boolean {
    for (const [tag, until] of this.#awaited) if (until < performance.now()) this.#awaited.delete(tag);
    return this.#awaited.size > 0;
  }
}
