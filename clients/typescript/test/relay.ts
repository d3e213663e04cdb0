// Stands between a client and the test's own cluster, with the keys of both, to lose, hold or change frames.
// It takes the other nodes' addresses out of the Hello, so the client can't dial around it.
import { X509Certificate, sign } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type TLSSocket, connect, createServer } from "node:tls";
import { create, fromBinary } from "@bufbuild/protobuf";
import { concat, sha256, u64, unsigned } from "../src/bytes.js";
import { frame, messages } from "../src/frames.js";
import { type Hello, HelloSchema, type Proof, ProofSchema, type Reply, ReplySchema, type Request, RequestSchema } from "../src/gen/client_pb.js";
import { parseAddress } from "../src/profile.js";
import { Trust, certificateId } from "../src/trust.js";
import type { Cluster } from "./cluster.js";

function nodeFile(cluster: Cluster, name: string): Buffer {
  return readFileSync(join(cluster.directory, "node-1", name));
}

/** What a node would add to its reply if every version of the object, up to this hash, had been lost. */
export function signedLoss(cluster: Cluster, object: string, hash: string, epoch: number, kind = 6): Partial<Reply> {
  const header = concat("\x01", new Trust(cluster.table.ca).cluster, Uint8Array.of(kind, 0, 2), Buffer.alloc(16));
  const statement = concat(header, Buffer.from(hash, "hex"), u64(0n), Uint8Array.of(0, 0, epoch, 0, 1, 1, epoch, 1, 1), object);
  return signed(cluster, statement);
}

/** The exported proof that an object is at a version, in an epoch. */
export function signedState(cluster: Cluster, object: string, version: number, epoch: number): Proof {
  const header = concat("\x01", new Trust(cluster.table.ca).cluster, Uint8Array.of(4, 0, 8), Buffer.alloc(16));
  const statement = concat(header, Buffer.alloc(32, 1), u64(0n), Uint8Array.of(0, version, epoch, 0, 1, 1, epoch, 1, 1), object);
  const { certificates, proofs } = signed(cluster, statement);
  return { ...proofs[0], format: 1, certificate: certificates[0] };
}

function signed(cluster: Cluster, statement: Uint8Array): { certificates: [Buffer]; proofs: [Proof] } {
  const root = sha256("\x00", statement);
  const signature = sign(null, concat("ledgerlock/1/root\0", unsigned(4, 1), root), nodeFile(cluster, "signer-key.pem"));
  const { raw } = new X509Certificate(nodeFile(cluster, "signer-certificate.pem"));
  return { certificates: [raw], proofs: [create(ProofSchema, { statement, leaves: 1, root, signature, signer: certificateId(raw) })] };
}

export class Relay {
  address = "";
  /** The client's profile, with only the relay's address. */
  profile = "";
  /** Counts the frames from clients, Hellos included. */
  frames = 0;
  /** Counts the notices of rotations. */
  notices = 0;
  /** Set to make replies trickle in. */
  bytesPerMs: number | undefined;
  onHello: ((hello: Hello) => void) | undefined;
  /** The request goes on once this has finished. */
  onRequest: ((request: Request) => unknown) | undefined;
  /** It may change the reply, or return "lose". */
  onReply: ((reply: Reply, request: Request) => unknown) | undefined;

  /** `prefix` picks which of the node's certificates the relay shows. */
  static async start(t: TestContext, cluster: Cluster, prefix = ""): Promise<Relay> {
    const relay = new Relay();
    const { addresses, certificate, key } = cluster.table;
    const identity = { cert: nodeFile(cluster, `${prefix}certificate.pem`), key: nodeFile(cluster, `${prefix}key.pem`) };
    const server = createServer(identity, (client) => {
      const node = connect({ ...parseAddress(addresses[0] ?? ""), cert: certificate, key, rejectUnauthorized: false });
      const end = (): void => {
        client.destroy();
        node.destroy();
      };
      t.after(end);
      const requests = new Map<bigint, Request>();
      Promise.race([relay.#forward(client, node, requests), relay.#back(node, client, requests)]).then(end, end);
    });
    t.after(() => server.close());
    await once(server.listen(0, "127.0.0.1"), "listening");
    relay.address = `127.0.0.1:${(server.address() as AddressInfo).port}`;
    relay.profile = cluster.profileWith({ addresses: [relay.address] });
    return relay;
  }

  /** Loses every reply to a commit, and resolves once a node has answered one with a proof. */
  loseVerdicts(): Promise<Reply> {
    return new Promise((resolve) => {
      this.onReply = (reply, request) => {
        if (request.call.case !== "commit" || reply.proofs.length === 0) return undefined;
        resolve(reply);
        return "lose";
      };
    });
  }

  /** Holds every commit, and resolves once it has one, to the function that lets them all go. */
  holdCommits(): Promise<() => void> {
    return new Promise((resolve) => {
      const released = new Promise<void>((release) => {
        this.onRequest = async (request) => {
          if (request.call.case !== "commit") return;
          resolve(release);
          await released;
        };
      });
    });
  }

  async #forward(client: TLSSocket, node: TLSSocket, requests: Map<bigint, Request>): Promise<void> {
    let greeted = false;
    for await (const message of messages(client)) {
      this.frames++;
      if (greeted) {
        const request = fromBinary(RequestSchema, message);
        requests.set(request.tag, request);
        void Promise.resolve(this.onRequest?.(request)).then(() => node.write(frame(RequestSchema, request)));
      } else {
        node.write(frame(HelloSchema, fromBinary(HelloSchema, message)));
        greeted = true;
      }
    }
  }

  async #back(node: TLSSocket, client: TLSSocket, requests: Map<bigint, Request>): Promise<void> {
    let greeted = false;
    for await (const message of messages(node)) {
      if (greeted) {
        const reply = fromBinary(ReplySchema, message);
        if (reply.tag === 0n && reply.keyGeneration > 0n) this.notices++;
        const request = requests.get(reply.tag);
        const lost = request && this.onReply?.(reply, request) === "lose";
        // A connection carries each certificate only once, so those outlive a lost reply, under a tag that nobody awaits.
        const bytes = frame(ReplySchema, lost ? { tag: 1n << 63n, certificates: reply.certificates } : reply);
        const step = this.bytesPerMs ? 50 * this.bytesPerMs : bytes.length;
        for (let at = 0; at < bytes.length; at += step) {
          if (at > 0) await sleep(50);
          client.write(bytes.subarray(at, at + step));
        }
      } else {
        const hello = fromBinary(HelloSchema, message);
        hello.nodes = undefined;
        this.onHello?.(hello);
        client.write(frame(HelloSchema, hello));
        greeted = true;
      }
    }
  }
}
