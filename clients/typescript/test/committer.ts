// A client in its own process, for a test to kill: PROFILE STATE OBJECT CONTENTS.
import { Client } from "../src/index.js";

const [profile = "", state = "", object = "", contents = ""] = process.argv.slice(2);
const client = await Client.open(profile, state);
await client.commit(object, Buffer.from(contents));
client.close();
