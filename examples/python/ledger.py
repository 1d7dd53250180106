"""Keeps an exact ledger of wallets in PostgreSQL, from the change feed.

    python3 ledger.py --at HOST:PORT[,HOST:PORT...] --match '*:gold' --backup game.backup

Each change of a wallet becomes a row with its amount, and the rows of one trade share a
`transaction`. A batch of rows and the cursor behind it are committed together, so the program may
be killed at any moment and started again. The first run takes the opening balances from the backup.
The variables PGHOST, PGUSER and their kin say where PostgreSQL is.
"""

import argparse
import base64
import json
import re
import subprocess
import sys
from typing import Any

import psycopg

TABLES = """
CREATE TABLE IF NOT EXISTS feed (only_row boolean PRIMARY KEY DEFAULT true, cursor text NOT NULL);
CREATE TABLE IF NOT EXISTS wallets (key bytea PRIMARY KEY, balance numeric NOT NULL);
CREATE TABLE IF NOT EXISTS ledger (
    position text PRIMARY KEY, time timestamptz NOT NULL, transaction text NOT NULL,
    key bytea NOT NULL, amount numeric NOT NULL, balance numeric NOT NULL);
CREATE INDEX IF NOT EXISTS ledger_by_transaction ON ledger (transaction)
"""
# The feed gives the new balance. Both parts of the statement see the old one.
BOOK = """
WITH new AS (
    INSERT INTO wallets VALUES (%(key)s, %(balance)s)
    ON CONFLICT (key) DO UPDATE SET balance = excluded.balance)
INSERT INTO ledger
SELECT %(position)s, to_timestamp(%(time)s / 1000.0), %(transaction)s, %(key)s, amount, %(balance)s
FROM (SELECT %(balance)s - coalesce(sum(balance), 0) FROM wallets WHERE key = %(key)s) AS it(amount)
WHERE amount <> 0
"""
SAVE_CURSOR = """
INSERT INTO feed (cursor) VALUES (%s) ON CONFLICT (only_row) DO UPDATE SET cursor = excluded.cursor
"""
ROWS_AT_ONCE = 5000


def row_of(change: dict[str, Any]) -> dict[str, Any]:
    """A wallet that is gone, or is no whole number, holds nothing."""
    encoded, value = change.get("key_base64"), change.get("value", "")
    is_number = change["change"] == "set" and re.fullmatch(r"-?[0-9]{1,19}", value)
    key = base64.b64decode(encoded) if encoded else change["key"].encode()
    return change | {"key": key, "balance": int(value) if is_number else 0}


def main() -> int:
    parser = argparse.ArgumentParser(description="Keeps a ledger of wallets in PostgreSQL.")
    for option in ("--at", "--match", "--backup"):
        parser.add_argument(option, required=True)
    args = parser.parse_args()

    with psycopg.connect() as database, database.cursor() as sql:
        # A second copy of the program waits here, as does one whose last run is still committing.
        sql.execute("SELECT pg_advisory_lock(hashtext('ledger'))")
        sql.execute(TABLES)
        saved = sql.execute("SELECT cursor FROM feed").fetchone()
        start = f"--from={saved[0]}" if saved else f"--backup={args.backup}"
        command = ["onetrip", "feed", "--follow", f"--at={args.at}", f"--match={args.match}", start]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as feed:
            rows = []
            for line in feed.stdout or ():
                if not line.endswith(b"\n"):
                    break
                change = json.loads(line)
                if "key" in change and change["change"] not in ("expire", "persist"):
                    rows.append(row_of(change))
                if "cursor" in change or len(rows) == ROWS_AT_ONCE:
                    sql.executemany(BOOK, rows)
                    rows.clear()
                if "cursor" in change:
                    sql.execute(SAVE_CURSOR, [change["cursor"]])
                    database.commit()
        # What came after the last cursor will come again.
        database.rollback()
    return feed.returncode


if __name__ == "__main__":
    sys.exit(main())
