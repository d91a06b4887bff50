#!/usr/bin/env bash
# Writes a small data directory with this release into internal/testkit/e2e/operations/testdata/.
# TestOpenFixtures then checks that this and every later release can read it.
set -euo pipefail
cd "$(dirname "$0")/.."
go test -count=1 -run '^TestWriteFixture$' -v ./internal/testkit/e2e/operations -write-fixture
