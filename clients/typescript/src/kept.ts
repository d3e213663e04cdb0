// A node keeps the ciphertext of a refused attempt that was slow to upload. The next attempt leaves it out, and so arrives within its turn.
import { hex } from "./bytes.js";
import type { Request } from "./gen/client_pb.js";

/** A kept ciphertext's next attempt is expected within this time. */
const EXPECTED_MS = 1000;
/** A shortened attempt holds large requests up for at most the longest turn. */
const MOST_TURN_MS = 5000;

/** What one connection's node has kept. */
export class Kept {
  readonly #tags = new WeakMap<Uint8Array, bigint>();
  /** Each attempt that is expected or unanswered holds large requests up until its time, by the tag of its ciphertext. */
  readonly #awaited = new Map<bigint, { until: number; change?: string }>();

  note({ call, tag, object }: Request): void {
    if (call.case !== "commit") return;
    this.#tags.set(call.value.ciphertext, tag);
    this.#awaited.set(tag, { until: performance.now() + EXPECTED_MS, change: hex(call.value.id) + object });
  }

  /** No longer expects an attempt that has been sealed afresh, as after a rotation. That would wait for itself. */
  dropSuperseded(request: Request): void {
    const { call, object } = request;
    if (call.case !== "commit" || this.has(request)) return;
    for (const [tag, { change }] of this.#awaited) if (change === hex(call.value.id) + object) this.#awaited.delete(tag);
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
    this.#awaited.set(tag, { until: performance.now() + MOST_TURN_MS });
    return { ...request, ciphertextOf: tag, call: { case: "commit", value: { ...call.value, ciphertext: new Uint8Array() } } };
  }

  answered(shortened: Request): void {
    this.#awaited.delete(shortened.ciphertextOf);
  }

  /** Takes the news of an upload, behind which the attempts may be waiting. */
  delayed(): void {
    if (!this.awaitsAttempt) return;
    for (const awaited of this.#awaited.values()) awaited.until = Math.max(awaited.until, performance.now() + MOST_TURN_MS);
  }

  /** No large upload may begin meanwhile, or the attempt would miss its turn. */
  get awaitsAttempt(): boolean {
    for (const [tag, { until }] of this.#awaited) if (until < performance.now()) this.#awaited.delete(tag);
    return this.#awaited.size > 0;
  }
}
