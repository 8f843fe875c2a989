"""A16: a followed file that is written below its sent length waits until it is closed.

Steps: engine.log is an open SQLite database of 2.3 MB with a random key. It gains 300 rows ten
times a second for 20 s, and is then closed and renamed. Nothing truncates it.
Expected: one partial version and the complete one, under three times its size in all.
Actual: it is uploaded again from offset 0 about every second. Control: the key is sequential,
so the middle of the file does not change.
"""
import itertools
import os
import sqlite3
import time
from pathlib import Path

import harness

row_numbers = itertools.count()


def make_key():
    return f"{next(row_numbers):032}" if harness.IS_CONTROL else os.urandom(16).hex()


def insert_rows(row_count):
    rows = [(make_key(), os.urandom(30)) for _ in range(row_count)]
    database.executemany("insert into events values (?, ?)", rows)
    database.commit()


harness.add_link()
harness.start_server()
os.mkdir("spool")
database = sqlite3.connect("spool/engine.log")
database.executescript(
    "pragma journal_mode=memory; pragma synchronous=off;"
    "create table events (key text primary key, value) without rowid"
)
insert_rows(30_000)
harness.start_agent('rule = [{pattern = "*.log", follow = true}]')
harness.require_condition(lambda: harness.get_committed_bytes() > 0, "the first commit")
for _ in range(200):
    insert_rows(300)
    time.sleep(0.1)
database.close()
content = Path("spool/engine.log").read_bytes()
os.rename("spool/engine.log", "spool/engine.log.1")
harness.require_condition(lambda: harness.is_saved(content), "the complete version")
committed_bytes = harness.get_committed_bytes()
harness.exit_with_result(
    committed_bytes < 3 * len(content),
    f"file_size={len(content)} {committed_bytes=} version_count={len(harness.list_uploads())}",
)
