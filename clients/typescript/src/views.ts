// What one connection has told of keys, heads and fences, so that a commit need not fetch them first.
import type { Keys, Reply } from "./gen/client_pb.js";
import type { Fence, Head } from "./statement.js";

const MAX_OBJECTS = 16_384;

/** A wrong hint costs an attempt, and nothing else. */
export interface Hints {
  readonly head?: Head | undefined;
  readonly fence?: Fence | undefined;
}

export interface View extends Hints {
  readonly keys: Keys;
}

/** A view that a commit may start from. If it is provisional, its next key has become the active one. */
export interface HeldView extends View {
  readonly provisional: boolean;
}

/** They end with their connection, since only that one brings the notices of rotations. */
export class Views {
  /** The least recently kept comes first. */
  readonly #byObject = new Map<string, View>();
  #generation = 0n;
  #heardAt = 0;
  #dueAt = 0;
  #afterLoss = false;

  /** Takes every reply and notice. `namesLoss` says that its floor is far ahead of the clock. */
  hear({ keyGeneration, keys }: Reply, namesLoss: boolean): void {
    if (keyGeneration === 0n) return;
    if (keyGeneration > this.#generation) [this.#generation, this.#dueAt, this.#afterLoss] = [keyGeneration, 0, false];
    this.#afterLoss ||= namesLoss;
    this.#heardAt = performance.now();
    if (keys?.dueInMs && keyGeneration === this.#generation) this.#dueAt = this.#heardAt + Number(keys.dueInMs);
  }

  has(object: string): boolean {
    return this.#byObject.has(object);
  }

  keep(object: string, view: View): void {
    this.#byObject.delete(object);
    // The copy lets go of the reply's frame, which may be large.
    this.#byObject.set(object, detached(view));
    const [oldest] = this.#byObject.keys();
    if (oldest !== undefined && this.#byObject.size > MAX_OBJECTS) this.#byObject.delete(oldest);
  }

  /** Returns nothing if a rotation may have passed unnoticed, as on a connection that has died silently. */
  held(object: string): HeldView | undefined {
    const view = this.#byObject.get(object);
    if (!view || performance.now() >= Math.max(this.#heardAt + Number(view.keys.periodMs) / 2, this.#dueAt)) return undefined;
    if (view.keys.active === this.#generation) return { ...view, provisional: false };
    return view.keys.next === this.#generation && !this.#afterLoss ? { ...view, provisional: true } : undefined;
  }
}

function detached({ keys, head, fence }: View): View {
  const [secret, activeKey, nextKey] = [Uint8Array.from(keys.secret), Uint8Array.from(keys.activeKey), Uint8Array.from(keys.nextKey)];
  return { keys: { ...keys, secret, activeKey, nextKey }, head: head && { version: head.version, hash: Uint8Array.from(head.hash) }, fence };
}
