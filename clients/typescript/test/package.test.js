import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Client } from "../dist/index.js";

const read = (path) => readFileSync(new URL(path, import.meta.url), "utf8");

test("the package at the root, which npm installs from git, needs the same Node.js", () => {
  const [own, root] = ["../package.json", "../../../package.json"].map(read).map(JSON.parse);
  assert.deepEqual(root.engines, own.engines);
});

test("an older Node.js is refused by name, whatever the client would send with", (t) => {
  const { getBuiltinModule } = process;
  t.after(() => Object.assign(process, { getBuiltinModule }));
  process.getBuiltinModule = undefined;
  for (const options of [{}, { fetch }]) {
    assert.throws(() => new Client("http://127.0.0.1:7400", options), /needs Node\.js 20\.16/);
  }
});

test("the packages carry the project's licence", () => {
  for (const copy of ["../LICENSE", "../../python/LICENSE"]) {
    assert.equal(read(copy), read("../../../LICENSE"));
  }
});
