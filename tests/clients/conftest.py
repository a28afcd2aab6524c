import os
from collections.abc import Iterator

import pytest

from cluster import Node, baton_up, nodes_of, real_postgres


@pytest.fixture(scope="session")
def cluster() -> Iterator[list[Node]]:
    if url := os.environ.get("CLIENT_TEST_URL"):
        yield nodes_of(url)
    else:
        with baton_up() as nodes:
            yield nodes


@pytest.fixture
def nodes(cluster: list[Node]) -> list[Node]:
    """The nodes of a cluster whose database is empty."""
    cluster[0].erase()
    return cluster


@pytest.fixture
def node(nodes: list[Node]) -> Node:
    """One node, and not the one that emptied the database."""
    return nodes[1]


@pytest.fixture(scope="session")
def postgres() -> Iterator[Node]:
    with real_postgres() as node:
        yield node
