// Pays through node-postgres's pool on its default settings, as paying.py describes.

import { setTimeout as sleep } from "node:timers/promises";
import pg from "pg";

/** @type {(invoice: string | number, amount: number) => string} */
const enter = (invoice, amount) => `INSERT INTO ledger VALUES ('node', ${invoice}, ${amount})`;
/** @type {(invoice: string | number) => string} */
const credit = (invoice) => `UPDATE wallets SET balance = balance + 1 WHERE id = ${invoice} % 100`;

const pool = new pg.Pool();
let invoices = 0;

/** @param {number} invoice */
async function payInBlock(invoice) {
  const db = await pool.connect();
  for (;;) {
    try {
      await db.query("BEGIN");
      await db.query(credit("$1"), [invoice]);
      await db.query(enter("$1", 1), [invoice]);
      await db.query("COMMIT");
      return db.release();
    } catch (error) {
      if (!(error instanceof pg.DatabaseError && error.code === "40001")) throw error;
      await db.query("ROLLBACK");
    }
  }
}

async function work() {
  while (!process.stdin.readableEnded) {
    const [invoice, began] = [invoices++, performance.now()];
    if (invoice % 3 === 0) await pool.query(enter("$1", 0), [invoice]);
    else if (invoice % 3 === 1) await pool.query(`${credit(invoice)}; ${enter(invoice, 1)}`);
    else await payInBlock(invoice);
    console.log(`${invoice} ${Math.round(performance.now() - began)}`);
    await sleep(5);
  }
}

process.stdin.resume();
await Promise.all(Array.from({ length: 4 }, work));
await pool.end();
