"""Opens the cluster page."""

import os

from playwright.sync_api import Page, expect

from cluster import SECRET, Node

expect.set_options(timeout=60_000)


def page_key(node: Node) -> str:
    return node.run("env", f"BATON_SECRET={SECRET}", os.environ["BATON"], "page-key").strip()


def open_page(page: Page, node: Node) -> None:
    page.goto(f"http://127.0.0.1:{node.http_port()}/#{page_key(node)}")
