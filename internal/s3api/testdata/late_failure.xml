<?xml version="1.0" encoding="UTF-8"?>
 <Error><Code>ServiceUnavailable</Code><Message>Too few disks answered.</Message><Resource>/bucket/key</Resource><RequestId>1</RequestId><LastModified>error: ServiceUnavailable</LastModified></Error>
