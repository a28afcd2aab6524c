// node-postgres, against the server in the PG variables. It sends every parameter as untyped text.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import pg from "pg";

const pool = new pg.Pool({ max: 8 });
before(() => pool.query("CREATE TABLE account (id int PRIMARY KEY, balance int NOT NULL)"));
after(() => pool.end());

test("parameters take the types of their columns", async () => {
  await pool.query(
    "CREATE TABLE every (a int, b text, c boolean, d timestamptz, e jsonb, f int[], g bytea)",
  );
  const values = [1, "it's", false, new Date(1e12), { a: [null] }, [1, 2], Buffer.from([0, 255])];
  const text = "INSERT INTO every VALUES ($1, $2, $3, $4, $5, $6, $7) RETURNING *";
  const { rows } = await pool.query({ text, values, rowMode: "array" });
  assert.deepEqual(rows, [values]);
});

test("concurrent transfers through a named statement keep the total", async () => {
  await pool.query("INSERT INTO account SELECT generate_series(0, 4), 100");
  const add = { name: "add", text: "UPDATE account SET balance = balance + $2 WHERE id = $1" };
  const transfer = async (/** @type {number} */ from) => {
    const client = await pool.connect();
    await client.query("BEGIN");
    await client.query({ ...add, values: [from, -1] });
    await client.query({ ...add, values: [from + 1, 1] });
    await client.query("COMMIT");
    client.release();
  };
  await Promise.all(Array.from({ length: 200 }, (_, n) => transfer(n % 4)));
  const { rows } = await pool.query("SELECT array_agg(balance ORDER BY id) AS all FROM account");
  assert.deepEqual(rows, [{ all: [50, 100, 100, 100, 150] }]);
});

test("an error names what was wrong", async () => {
  const insert = pool.query("INSERT INTO account VALUES ($1, $2)", [9, null]);
  await assert.rejects(insert, { code: "23502", table: "account", column: "balance" });
});

test("several statements in one query give several results", async () => {
  const results = await pool.query("SELECT 1; ; DELETE FROM account WHERE false");
  const tags = [results].flat().map(({ command, rowCount }) => `${command} ${rowCount}`);
  assert.deepEqual(tags, ["SELECT 1", "DELETE 0"]);
});
