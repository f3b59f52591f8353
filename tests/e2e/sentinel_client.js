// Writes and reads one page for each input line. The arguments are the ports of the Sentinels.
const Redis = require("ioredis");
const readline = require("readline");

const sentinels = process.argv.slice(2).map((port) => ({ host: "127.0.0.1", port: Number(port) }));
const client = new Redis({ sentinels, name: "orders" });
client.on("error", () => {}); // Of each attempt to connect. A failed command ends the process.
readline
  .createInterface({ input: process.stdin })
  .on("line", async (line) => {
    await client.set("main:1", Buffer.alloc(8192, line));
    console.log((await client.get("main:1")).slice(0, line.length));
  })
  .on("close", () => client.disconnect());
