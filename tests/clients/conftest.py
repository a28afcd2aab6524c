import os
import shutil
from collections.abc import Iterator

import pytest
from playwright.sync_api import Page, sync_playwright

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


@pytest.fixture
def page() -> Iterator[Page]:
    """It must run into no error of its own."""
    errors: list[str] = []
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(viewport={"width": 1140, "height": 800}, ignore_https_errors=True)
        page.on("pageerror", lambda error: errors.append(error.message))
        page.on("console", lambda line: errors.append(line.text))
        yield page
    assert [error for error in errors if "Failed to load resource" not in error] == []
