// A frame is a 4-byte length, then a message.
import { type DescMessage, type MessageInitShape, create, toBinary } from "@bufbuild/protobuf";
import { type Bytes, concat, unsigned } from "./bytes.js";
import { type Request, RequestSchema } from "./gen/client_pb.js";

const MAX_HELLO_BYTES = 16_384;
const MAX_REPLY_BYTES = 16_777_216;

export function frame<Schema extends DescMessage>(schema: Schema, message: MessageInitShape<Schema>): Bytes {
  const bytes = toBinary(schema, create(schema, message));
  return concat(unsigned(4, bytes.length), bytes);
}

/** Puts the call last, so that a node can read the other fields while large contents are still arriving. */
export function requestFrame(request: Request): Bytes {
  const [fields, call] = [{ ...request, call: { case: undefined } }, create(RequestSchema, { call: request.call })];
  const bytes = concat(toBinary(RequestSchema, fields), toBinary(RequestSchema, call));
  return concat(unsigned(4, bytes.length), bytes);
}

/** Yields the messages in a stream, of which the first is a Hello. */
export async function* messages(stream: AsyncIterable<Buffer>): AsyncGenerator<Buffer> {
  let chunks: Buffer[] = [];
  let buffered = 0;
  let needed = 4;
  let limit = MAX_HELLO_BYTES;
  for await (const chunk of stream) {
    chunks.push(chunk);
    buffered += chunk.length;
    if (buffered < needed) continue;
    let rest = Buffer.concat(chunks);
    for (;;) {
      const length = rest.length < 4 ? 0 : rest.readUInt32BE();
      if (length > limit) throw new Error(`a frame of ${length} bytes is over the limit`);
      needed = 4 + length;
      if (rest.length < needed) break;
      yield rest.subarray(4, needed);
      rest = rest.subarray(needed);
      limit = MAX_REPLY_BYTES;
    }
    chunks = [rest];
    buffered = rest.length;
  }
}
