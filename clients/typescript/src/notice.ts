// A cluster serves this client after an accepted loss only once it has acknowledged that. The state directory keeps the acknowledgement.
import { readFileSync, writeFileSync } from "node:fs";
import { fromJsonString, toJsonString } from "@bufbuild/protobuf";
import { Reply_Status as Status } from "./gen/client_pb.js";
import { type OwnAcknowledgement, OwnAcknowledgementSchema } from "./gen/notice_pb.js";
import { type Nodes, statusError } from "./nodes.js";
import type { Deadline } from "./time.js";

/** What the application has been told of losses that concern its whole name, and what it has acknowledged. */
export class Notices {
  /** The epoch of the last notice that each object's calls have thrown. */
  readonly told = new Map<string, number>();
  /** The application has acknowledged up to this epoch, though the cluster may not know yet. */
  acknowledged = 0;
  /** Every call on an object carries this. It is read only at the start, so each running process is told. */
  own: OwnAcknowledgement | undefined;
  readonly #file: string;

  constructor(
    readonly nodes: Nodes,
    file: string,
  ) {
    this.#file = file;
    try {
      this.own = fromJsonString(OwnAcknowledgementSchema, readFileSync(file, "utf8"));
    } catch {
      // With a missing or torn file, the application is only told again.
    }
  }

  /** Returns whether a call on the object had thrown a notice. */
  acknowledge(object: string): boolean {
    const epoch = this.told.get(object);
    this.told.delete(object);
    this.acknowledged = Math.max(this.acknowledged, epoch ?? 0);
    return epoch !== undefined;
  }

  async tellCluster(deadline: Deadline): Promise<void> {
    const reply = await this.nodes.ask({ call: { case: "acknowledge", value: { epoch: this.acknowledged, forMachine: true } } }, deadline);
    if (reply.status !== Status.OK) throw statusError(reply);
    const own = reply.acknowledged?.toKeep;
    if (!own) return;
    this.own = own;
    try {
      writeFileSync(this.#file, toJsonString(OwnAcknowledgementSchema, own), { mode: 0o600 });
    } catch {
      // On a full or read-only disk, it lasts until the client is closed.
    }
  }
}
