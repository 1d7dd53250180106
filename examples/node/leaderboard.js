// Leaderboards with redis-rank, a library that was written for Redis and is used here unchanged.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import Redis from "onetrip-ioredis";
import { Leaderboard, LeaderboardMatrix, PeriodicLeaderboard } from "redis-rank";

const store = new Redis(process.env.REDIS_URL ?? "redis://127.0.0.1:7001");
const game = randomUUID();
const PLAYERS = 1200;

// Player n has the nth highest score.
const entry = (rank) => ({ id: `player-${rank}`, score: 10.5 * (PLAYERS - rank), rank });
const entries = (first, last) => Array.from({ length: last - first + 1 }, (_, at) => entry(first + at));
const updates = entries(1, PLAYERS).map(({ id, score }) => ({ id, value: score }));

async function allTime() {
  const board = new Leaderboard(store, `${game}:all-time`, { sortPolicy: "high-to-low", updatePolicy: "best" });
  await board.update(updates);
  assert.equal(await board.updateOne("player-7", 1), Math.trunc(entry(7).score), "a worse score is ignored");
  assert.equal(await board.count(), PLAYERS);
  assert.deepEqual(await board.top(100), entries(1, 100));
  // The library miscounts these ranks, with Redis too.
  assert.deepEqual((await board.bottom(2)).map(({ id }) => id), [PLAYERS, PLAYERS - 1].map((rank) => entry(rank).id));
  assert.deepEqual(await board.find("player-500"), entry(500));
  assert.deepEqual(await board.around("player-500", 3), entries(497, 503));
  assert.deepEqual(await board.listByScore(entry(12).score, entry(10).score), entries(10, 12));
  assert.deepEqual((await board.exportStream(500).toArray()).flat(), entries(1, PLAYERS));
  await board.remove("player-1");
  assert.equal(await board.rank("player-2"), 1);
  await board.clear();
  assert.equal(await board.count(), 0);
}

async function weeklyTopTen() {
  const leaderboardOptions = { sortPolicy: "high-to-low", updatePolicy: "aggregate", limitTopN: 10 };
  const weekly = new PeriodicLeaderboard(store, `${game}:weekly`, { leaderboardOptions, cycle: "weekly" });
  const week = weekly.getKeyNow();
  const board = weekly.getLeaderboard(week);
  await board.update(updates);
  assert.deepEqual(await board.list(1, PLAYERS), entries(1, 10));
  assert.equal(await board.updateOne("player-10", 1000), entry(10).score + 1000);
  assert.equal(await board.rank("player-10"), 1);
  assert.deepEqual(await weekly.getExistingKeys(), [week]);
}

// Its scripts read several boards at once. With no {hash tag} they are in different shards, which works
// but takes more round trips. A tag in the matrix's name would put them all in one.
async function matrix() {
  const feature = (name, sortPolicy) => ({ name, options: { sortPolicy, updatePolicy: "replace" } });
  const boards = new LeaderboardMatrix(store, `${game}:matrix`, {
    dimensions: [{ name: "world" }, { name: "europe" }],
    features: [feature("points", "high-to-low"), feature("seconds", "low-to-high")],
  });
  await boards.update(updates.map(({ id, value }) => ({ id, values: { points: value, seconds: value } })));
  const row = (rank) => {
    const { id, score } = entry(rank);
    const both = (value) => ({ world: value, europe: value });
    return { id, ranks: both({ points: rank, seconds: PLAYERS + 1 - rank }), scores: both({ points: score, seconds: score }) };
  };
  assert.deepEqual(await boards.find("player-40"), row(40));
  assert.deepEqual(await boards.top("world", "points", 3), [1, 2, 3].map(row));
  assert.deepEqual(await boards.around("europe", "points", "player-600", 1), [599, 600, 601].map(row));
}

await Promise.all([allTime(), weeklyTopTen(), matrix()]);
console.log("redis-rank: an all-time board, a weekly top ten, and a matrix of four boards");
await store.quit();
