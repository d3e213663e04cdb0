#!/usr/bin/env bash
# Builds, lints and tests the TypeScript client. It needs Node 20, npm and Go.
set -euo pipefail
cd "$(dirname "$0")"

rm -rf dist
npm ci --no-audit --no-fund
npm run build
npm run lint
npm test
