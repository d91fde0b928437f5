import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

const read = (path) => readFileSync(new URL(path, import.meta.url), "utf8");

test("the package at the root, which npm installs from git, needs the same Node.js", () => {
  const [own, root] = ["../package.json", "../../../package.json"].map(read).map(JSON.parse);
  assert.deepEqual(root.engines, own.engines);
});

test("the packages carry the project's licence", () => {
  for (const copy of ["../LICENSE", "../../python/LICENSE"]) {
    assert.equal(read(copy), read("../../../LICENSE"));
  }
});
