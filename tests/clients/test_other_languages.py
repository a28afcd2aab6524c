"""Runs the tests that are written in Java and JavaScript."""

from pathlib import Path

import pytest

from cluster import HERE, JAR, Node


@pytest.fixture(scope="module")
def classes(cluster: list[Node], tmp_path_factory: pytest.TempPathFactory) -> Path:
    classes = tmp_path_factory.mktemp("classes")
    source = HERE / "jdbc" / "JdbcTest.java"
    cluster[0].run("javac", "-Xlint:all,-path", "-Werror", "-cp", JAR, "-d", classes, source)
    return classes


@pytest.mark.parametrize("case", ["types", "batches", "transactions", "portals", "metadata"])
def test_jdbc(node: Node, classes: Path, case: str) -> None:
    assert node.run("java", "-cp", f"{JAR}:{classes}", "JdbcTest", case) == "passed\n"


def test_node_postgres(node: Node) -> None:
    report = node.run("node", "--test", "--test-reporter=tap", HERE / "node" / "pg.test.mjs")
    assert "# pass 4\n" in report
