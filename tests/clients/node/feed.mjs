// Prints the first transaction that the slot `node` has for pg-logical-replication, and confirms it.

import { LogicalReplicationService, PgoutputPlugin } from "pg-logical-replication";

const service = new LogicalReplicationService(
  {},
  { acknowledge: { auto: false, timeoutSeconds: 0 } },
);
let isOver = false;
service.on("error", (error) => {
  throw error;
});
service.on("data", async (lsn, message) => {
  if (isOver) return;
  if (message.new) console.log(message.tag, message.relation.name, JSON.stringify(message.new));
  if (message.tag === "commit") {
    isOver = true;
    await service.acknowledge(lsn);
    await service.stop();
  }
});
await service.subscribe(
  new PgoutputPlugin({ protoVersion: 1, publicationNames: ["books"] }),
  "node",
);
