"""A16: a followed file that is written below its sent length waits until it is closed.

Steps: engine.log is an open SQLite database with secure_delete, the default on Debian. Six times,
it gains 2 MB of rows, which are deleted 6 s later. Nothing truncates it.
Expected: no .truncated file while it is open.
Actual: each deletion uploads a copy of the database. Control: secure_delete is off.
"""
import os
import sqlite3
import time

import harness

harness.add_link()
harness.start_server()
harness.start_agent('rule = [{pattern = "*.log", follow = true}]')
database = sqlite3.connect("spool/engine.log")
database.executescript(
    f"pragma journal_mode=memory; pragma secure_delete={int(not harness.IS_CONTROL)};"
    "create table events (value)"
)
harness.require_condition(lambda: harness.get_committed_bytes() > 0, "the first commit")
for _ in range(6):
    database.executemany("insert into events values (?)", [(os.urandom(200),)] * 10_000)
    database.commit()
    time.sleep(6)
    database.execute("delete from events")
    database.commit()
    time.sleep(2)
uploads = [(upload["name"], upload["committed_offset"]) for upload in harness.list_uploads()]
harness.exit_with_result(not any(name.endswith(".truncated") for name, _ in uploads), f"{uploads=}")
