// Writes numbers with kafkajs, reads them in a group of two, and prints what was read and committed.
// Its arguments are the brokers and, for a secure cluster, the authority's file and a token.
const fs = require("fs");
const { ConfigResourceTypes, Kafka, Partitioners, logLevel } = require("kafkajs");

const [brokers, ca, token] = process.argv.slice(2);
const [topic, groupId, count] = ["from-node", "node", 3000];
const security = ca && {
  ssl: { ca: [fs.readFileSync(ca)] },
  sasl: { mechanism: "oauthbearer", oauthBearerProvider: async () => ({ value: token }) },
};
const kafka = new Kafka({ brokers: brokers.split(","), logLevel: logLevel.NOTHING, ...security });

async function main() {
  const [admin, read] = [kafka.admin(), []];
  await admin.createTopics({ topics: [{ topic, numPartitions: 4 }] });
  const resource = { type: ConfigResourceTypes.TOPIC, name: topic };
  await admin.alterConfigs({ resources: [{ ...resource, configEntries: [{ name: "retention.ms", value: "600000" }] }] });
  const described = await admin.describeConfigs({ resources: [{ ...resource, configNames: ["retention.ms"] }] });

  const consumers = [0, 1].map(() => kafka.consumer({ groupId, heartbeatInterval: 500, maxWaitTimeInMs: 500 }));
  for (const consumer of consumers) {
    await consumer.subscribe({ topic, fromBeginning: true });
    await consumer.run({ eachMessage: async ({ message }) => read.push(Number(message.value)) });
  }
  const producer = kafka.producer({ idempotent: true, createPartitioner: Partitioners.DefaultPartitioner });
  await producer.connect();
  await producer.send({ topic, messages: Array.from({ length: count }, (_, it) => ({ key: `${it}`, value: `${it}` })) });
  while (read.length < count) await new Promise((wake) => setTimeout(wake, 100));
  const members = (await admin.describeGroups([groupId])).groups[0].members.length;
  await Promise.all([producer, ...consumers].map((it) => it.disconnect()));

  const [{ partitions }] = await admin.fetchOffsets({ groupId, topics: [topic] });
  const committed = partitions.reduce((sum, it) => sum + Number(it.offset), 0);
  await admin.deleteGroups([groupId]);
  const [groups, retention] = [(await admin.listGroups()).groups, described.resources[0].configEntries[0].configValue];
  console.log(JSON.stringify({ read: read.sort((a, b) => a - b), members, committed, groups, retention }));
  await admin.disconnect();
}

main();
