"""What a node remembers of names has no effect on what a statement locks strongly."""

from cluster import Node
from moving import ask, session


def test_ddl_locks_no_table_that_once_had_the_name(nodes: list[Node]) -> None:
    ask(nodes[0], "CREATE TABLE t ()", "CREATE TABLE shadow ()", "TABLE t")
    ask(nodes[1], "ALTER TABLE t RENAME TO old; ALTER TABLE shadow RENAME TO t")
    with session(nodes[1]) as reader, reader.transaction():
        reader.execute("TABLE old")
        ask(nodes[0], "SET lock_timeout = '5s'", "ALTER TABLE t ADD n int")
    assert ask(nodes[2], "SELECT count(n) FROM t") == [(0,)]
