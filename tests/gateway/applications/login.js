// Prints a time as node-postgres sees it. The PG* variables describe the connection.

const { Client } = require("pg");

async function main() {
  // The driver uses TLS only when asked to, and would verify an IP address as "localhost".
  const client = new Client({
    ssl: { host: process.env.PGHOST },
    options: `-c TimeZone=${process.env.PGTZ}`,
  });
  await client.connect();
  await client.query("INSERT INTO login VALUES ($1, $2)", ["node", new Date(2024, 6, 1, 12)]);
  const query = "SELECT at::text AS text, at FROM login WHERE driver = $1";
  const [row] = (await client.query(query, ["node"])).rows;
  console.log(row.text, String(row.at.getTime() / 1000));
  await client.end();
}

main();
