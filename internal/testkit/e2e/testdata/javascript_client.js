// Workflows of the JavaScript SDK with default settings. The argument is the bucket.
const assert = require("node:assert");
const { randomBytes } = require("node:crypto");
const { S3, PutObjectCommand, paginateListObjectsV2 } = require("@aws-sdk/client-s3");
const { Upload } = require("@aws-sdk/lib-storage");
const { getSignedUrl } = require("@aws-sdk/s3-request-presigner");

const client = new S3();
const Bucket = process.argv[2];

async function readObject(Key) {
  return Buffer.from(await (await client.getObject({ Bucket, Key })).Body.transformToByteArray());
}

async function listKeys() {
  const keys = [];
  for await (const page of paginateListObjectsV2({ client, pageSize: 2 }, { Bucket })) keys.push(...(page.Contents ?? []).map((entry) => entry.Key));
  return keys;
}

async function runWorkflows() {
  const Body = randomBytes(11 << 20);
  await new Upload({ client, params: { Bucket, Key: "results/a b+é", Body } }).done();
  await client.copyObject({ Bucket, Key: "results/copy", CopySource: `${Bucket}/${encodeURIComponent("results/a b+é")}` });
  assert(Body.equals(await readObject("results/copy")));
  const url = await getSignedUrl(client, new PutObjectCommand({ Bucket, Key: "results/presigned" }));
  assert.equal(new URL(url).hostname, `${Bucket}.localhost`);
  assert.equal((await fetch(url, { method: "PUT", body: "content" })).status, 200);
  assert.equal(await readObject("results/presigned"), "content");
  assert.deepEqual(await listKeys(), ["results/a b+é", "results/copy", "results/presigned"]);
  await client.deleteObjects({ Bucket, Delete: { Objects: [{ Key: "results/a b+é" }] } });
}

runWorkflows();
