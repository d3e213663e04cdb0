// A cluster serves this client's name after an accepted loss only once the name has acknowledged that.
import { Reply_Status as Status } from "./gen/client_pb.js";
import { type Nodes, statusError } from "./nodes.js";
import type { Deadline } from "./time.js";

/** What the application has been told of losses that concern its whole name, and what it has acknowledged. */
export class Notices {
  /** The epoch of the last notice that each object's calls have thrown. */
  readonly told = new Map<string, number>();
  /** The application has acknowledged up to this epoch, though the cluster may not know yet. */
  acknowledged = 0;

  constructor(readonly nodes: Nodes) {}

  /** Returns whether a call on the object had thrown a notice. */
  acknowledge(object: string): boolean {
    const epoch = this.told.get(object);
    this.told.delete(object);
    this.acknowledged = Math.max(this.acknowledged, epoch ?? 0);
    return epoch !== undefined;
  }

  async tellCluster(deadline: Deadline): Promise<void> {
    const reply = await this.nodes.ask({ call: { case: "acknowledge", value: { epoch: this.acknowledged } } }, deadline);
    if (reply.status !== Status.OK) throw statusError(reply);
  }
}
