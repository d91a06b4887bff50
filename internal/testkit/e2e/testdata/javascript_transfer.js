// Usage: copy|upload SOURCE_DIRECTORY DESTINATION_DIRECTORY. Transfers the entry "file". A remote directory is BUCKET/PREFIX/.
const { readFileSync } = require("node:fs");
const { S3 } = require("@aws-sdk/client-s3");
const { Upload } = require("@aws-sdk/lib-storage");

const [operation, source, destination] = process.argv.slice(2);
const [Bucket, prefix] = destination.split("/");
const client = new S3();
const target = { Bucket, Key: `${prefix}/file` };

if (operation === "copy") {
  client.copyObject({ ...target, CopySource: `${source}file` });
} else {
  new Upload({ client, params: { ...target, Body: readFileSync(`${source}file`) } }).done();
}
