// A commit whose caller gives up after it was sent is in doubt, and resolving it costs the cluster as much again.
// So while a node names a long queue, new commits wait here, before they have an intent.
import type { Reply } from "./gen/client_pb.js";
import type { Deadline } from "./time.js";

/** A commit is held back if it has less time than so many queues. With less than the second figure it would probably end in doubt. */
const PATIENT_QUEUES = 8;
const DOOMED_QUEUES = 2;
/** A gate lets a commit that is not doomed through after so many times its patience. */
const CLOSED_PATIENCES = 3;
/** One word from a node excuses no longer a wait. */
const MOST_BUSY_MS = 10_000;

/** What one connection's node has said of its load. */
export class Gate {
  #queueMs = 0;
  #closedAt = 0;
  #busyUntil = 0;
  readonly #held = new Set<(opened: true) => void>();

  /** For this long, the node's silence is no sign of a failure. */
  get busyMs(): number {
    return Math.max(this.#busyUntil - performance.now(), 0);
  }

  /** Takes every reply and notice. */
  hear({ tag, busyForMs, queueMs, queueEnded }: Reply): void {
    if (busyForMs > 0) this.#busyUntil = performance.now() + Math.min(busyForMs, MOST_BUSY_MS);
    if (queueMs > 0) {
      if (this.#queueMs === 0) this.#closedAt = performance.now();
      this.#queueMs = queueMs;
    } else if (queueEnded || tag !== 0n) {
      this.open();
    }
  }

  open(): void {
    this.#queueMs = 0;
    for (const wake of this.#held) wake(true);
  }

  /** Returns once a new commit may be made. `probe` asks the node for its queue again, and finds out if it has gone. */
  async pass(deadline: Deadline, probe: () => Promise<unknown>): Promise<void> {
    const patienceMs = deadline.leftMs;
    if (patienceMs >= PATIENT_QUEUES * this.#queueMs) return;
    while (this.#queueMs > 0 && !deadline.passed) {
      const closedMs = this.#closedAt + Math.min(CLOSED_PATIENCES * patienceMs, MOST_BUSY_MS) - performance.now();
      if (closedMs > 0) {
        await this.#wait(deadline, closedMs);
        continue;
      }
      this.#closedAt = performance.now();
      if (patienceMs >= DOOMED_QUEUES * this.#queueMs) break;
      void probe();
    }
    if (deadline.leftMs > Math.max(patienceMs / 4, DOOMED_QUEUES * this.#queueMs)) return;
    await deadline.backOff(0, deadline.leftMs); // A caller that failed at once would only try again at once.
    throw new Error("the cluster is overloaded, so nothing was sent");
  }

  async #wait(deadline: Deadline, ms: number): Promise<void> {
    let wake: (opened: true) => void = () => undefined;
    await deadline.wait(new Promise((resolve) => this.#held.add((wake = resolve))), ms);
    this.#held.delete(wake);
  }
}
