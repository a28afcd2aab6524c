"""The cluster page in a real browser, and /metrics as Prometheus reads it.

Set SCREENSHOTS to a folder to keep pictures of the page.
"""

import os
import re
import signal
import subprocess
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import psycopg
import pytest
from playwright.sync_api import Page, Route, expect
from prometheus_client.openmetrics.parser import text_string_to_metric_families

from browser import open_page, page_key
from cluster import SECRET, Node, baton_up, eventually, freeze, own_processes

pytestmark = own_processes

POSITIVE = re.compile(r"^(0\.)?[1-9]")
UPDATES = "UPDATE tills SET n = n + 1;" * 1000


def photograph(page: Page, name: str) -> None:
    if folder := os.environ.get("SCREENSHOTS"):
        page.screenshot(path=Path(folder, f"{name}.png"), full_page=True)


@contextmanager
def load(nodes: list[Node]) -> Iterator[None]:
    hosts = ",".join(f"{node.host}:{node.port}" for node in nodes)
    options = f"--url postgresql://baton@{hosts}/baton --accounts 20000 --connections 12"
    command = [os.environ["BATON"], "bench", *options.split(), "--rate=500", "--duration=600"]
    with subprocess.Popen(command, env=nodes[0].environment(), stdout=subprocess.DEVNULL) as bench:
        try:
            yield
        finally:
            bench.terminate()


def test_the_page_follows_a_cluster_through_a_crash(page: Page) -> None:
    requested: list[str] = []
    page.on("request", lambda request: requested.append(request.url))
    with baton_up("--storage-servers=3") as nodes, load(nodes):
        address, key = f"http://127.0.0.1:{nodes[0].http_port()}/", page_key(nodes[0])
        page.goto(address)
        expect(page.locator("#summary")).to_have_text("This page needs a key")
        for attempt, answer in [("a guess", "not this cluster's key"), (key, "3 of 3 members")]:
            expect(page.locator("main")).to_be_hidden()
            page.get_by_label("Page key").fill(attempt)
            page.get_by_role("button").click()
            expect(page.locator("#summary")).to_contain_text(answer)

        for card in ["commits", "latency", "transfers"]:
            expect(page.locator(f"#{card} output")).to_have_text(POSITIVE)
        expect(page.locator("#nodes b")).to_have_text(["serving"] * 3)
        expect(page.locator("#traffic td").filter(has_text=POSITIVE)).to_have_count(6)

        victim = nodes[2].pid()
        freeze(victim)
        expect(page.locator("#summary")).to_contain_text("2 of 2 members serving")
        expect(page.locator("#nodes b")).to_have_text(["serving", "serving", "out"])
        expect(page.locator("#summary.bad")).to_contain_text("node 3 out")
        recovery = page.locator("article", has_text="node 3 out").first
        for phase in ["fence, at most", "remaster", "scan", "replay"]:
            expect(recovery).to_contain_text(re.compile(rf"{phase} [\d.,]+ ms"))
        os.kill(victim, signal.SIGKILL)
        expect(page.locator("#summary")).to_contain_text("3 of 3 members serving")
        expect(page.locator("article").first).to_contain_text("node 3 in")
        photograph(page, "light")
        page.emulate_media(color_scheme="dark")
        page.set_viewport_size({"width": 400, "height": 800})
        assert page.evaluate("document.documentElement.scrollWidth") <= 400
        photograph(page, "dark-narrow")

        victim = nodes[0].storage_pid(0)
        freeze(victim)
        expect(page.locator("#storage b")).to_have_text(["unreachable", "in sync", "in sync"])
        expect(page.locator("#summary")).to_contain_text("1 of 3 storage servers not in sync")
        os.kill(victim, signal.SIGCONT)
        expect(page.locator("#storage b")).to_have_text(["in sync"] * 3)

        shown = page.content()
        assert not any(secret in shown for secret in [key, SECRET, nodes[0].password])
    expect(page.locator("#summary")).to_contain_text("This node does not answer")
    expect(page.locator("output")).to_have_text(["–", "– / –", "–"])
    expect(page.locator("#nodes td")).to_have_count(0)
    assert all(url.startswith(address) for url in requested)


def test_the_page_shows_hot_rows_an_outage_and_a_restarted_mirror(page: Page) -> None:
    with baton_up("--storage-servers=3") as nodes, load(nodes):
        open_page(page, nodes[0])
        nodes[0].psql("CREATE TABLE tills (name text PRIMARY KEY, n int);")
        nodes[0].psql("INSERT INTO tills VALUES ('<i>busy</i>', 0);")
        till = page.locator("#hot-rows tr", has_text="tills")
        eventually(lambda: nodes[1].psql(UPDATES) == "" and till.count() > 0)
        expect(till).to_contain_text("<i>busy</i>")

        expect(page.locator("#commits output")).to_have_text(POSITIVE)
        frozen = [nodes[0].storage_pid(index) for index in [1, 2]]
        for pid in frozen:
            freeze(pid)
        try:
            expect(page.locator("#summary.bad")).to_contain_text("0 of 3 members serving")
            expect(page.locator("#commits output")).to_have_text("0")
            expect(page.locator("#latency output")).to_have_text("no commits")
            expect(page.locator("#commits .outage").nth(2)).to_be_visible()
        finally:
            for pid in frozen:
                os.kill(pid, signal.SIGCONT)
        expect(page.locator("#commits output")).to_have_text(POSITIVE)
        # The line breaks off during the stall, and does not fall to zero.
        assert (page.locator("#latency .first").get_attribute("d") or "").count("M") > 1

        os.kill(frozen[0], signal.SIGKILL)
        expect(page.locator("#summary.bad")).to_contain_text(re.compile(r"started \d+ s ago"))
        expect(page.locator("#storage b")).to_have_text(["in sync"] * 3)
        photograph(page, "outage")
        page.reload()
        expect(page.locator("#summary.bad")).to_contain_text(re.compile(r"started \d+ s ago"))


def test_the_page_names_what_is_slow_and_who_is_silent(page: Page) -> None:
    with baton_up() as (node, *others):
        open_page(page, node)
        node.psql("CREATE TABLE tills (k int PRIMARY KEY, n int); INSERT INTO tills VALUES (1, 0);")
        expect(page.locator("#summary.good")).to_contain_text("3 of 3 members serving")
        update = "UPDATE tills SET n = 4711 WHERE k = 1"
        with ThreadPoolExecutor() as pool, psycopg.connect(node.url()) as holder:
            holder.execute("SELECT FROM tills FOR UPDATE")
            pool.submit(others[0].psql, update)
            expect(page.locator("#summary.bad")).to_contain_text("1 waiting over 3 s for locks")
        expect(page.locator("#summary.good")).to_be_visible()
        slowest = page.locator("#statements tr", has_text="UPDATE tills SET n = $1 WHERE k = $2")
        expect(slowest.locator("td").nth(1)).to_have_text("1")
        expect(page.locator("#tables td")).to_have_text(["public.tills", "1", "1", "1", "1", "0"])

        frozen = [other.pid() for other in others]
        for pid in frozen:
            freeze(pid)
        try:
            expect(page.locator("#summary.bad")).to_contain_text(re.compile(r"[23] silent"))
            expect(page.locator("#summary")).not_to_contain_text("node 1")
        finally:
            for pid in frozen:
                os.kill(pid, signal.SIGCONT)


def test_the_page_passes_off_no_part_as_the_whole_and_forgets_no_node(page: Page) -> None:
    with baton_up() as nodes:
        address, key = f"http://127.0.0.1:{nodes[0].http_port()}/", page_key(nodes[0])
        headers = {"Authorization": f"Bearer {key}"}
        cluster = page.request.get(f"{address}cluster.json", headers=headers).json()
        members = cluster["nodes"]
        cluster["storage"][0]["uptime_s"] = 10_000
        times = {"view": 9, "started_us": 0, "remaster_ms": 1, "scan_ms": 0, "replay_ms": 0}
        locks = {"locks_total": 4587, "locks_touched": 3000, "are_locks_counted": False}
        cluster["recoveries"] = [times | locks | {"reporting": 3}]
        for member in members:
            member["report"] |= {"changes": [], "can_commit": True}

        def answer(route: Route) -> None:
            """Each member has committed 100 times a second, however late the answer comes."""
            for member in members:
                if not (report := member["report"]):
                    continue
                report["uptime_ms"] += 5000
                report["sql"]["commits"] += 500
                # They took between 2^26 and 2^27 microseconds, and 100 s on average.
                report["sql"]["latency"][26] += 500
                member["supplement"]["latency_micros"][26] += 500 * 100_000_000
            route.fulfill(json=cluster)

        page.route("**/cluster.json", answer)
        page.goto(f"{address}#{key}")
        expect(page.locator("#commits output")).to_have_text("300")
        expect(page.locator("#latency output")).to_have_text("132,233 ms / 100,000 ms")
        expect(page.locator("article")).to_contain_text(". 3,000 locks touched")
        members[2]["report"] = None
        expect(page.locator("#commits output")).to_have_text("at least 200")

        # Neither of the others remembers it, as after their own restarts.
        lost = members.pop()["id"]
        page.reload()
        expect(page.locator("#summary.bad")).to_contain_text(f"serving, node {lost} out")
        page.get_by_role("button", name="Dismiss").click()
        expect(page.locator("#summary.good")).to_contain_text("2 of 2 members serving")


def test_with_encryption_on_the_page_needs_https_and_monitors_do_not(
    page: Page, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("BATON_ENCRYPT_LOOPBACK", "1")
    with baton_up() as (node, *_):
        address = f"127.0.0.1:{node.http_port()}"
        page.goto(f"http://{address}/#{page_key(node)}")
        expect(page.locator("#summary")).to_contain_text("3 of 3 members serving")
        assert page.url == f"https://{address}/"

        node.psql("CREATE TABLE t (k int); INSERT INTO t VALUES (1);")
        text = urllib.request.urlopen(f"http://{address}/metrics").read().decode()
    parsed = text_string_to_metric_families(text)  # type: ignore[no-untyped-call]
    families = {family.name: family for family in parsed}
    assert all(it.documentation and it.type != "unknown" for it in families.values())
    seconds, count, *buckets = (it.value for it in families["baton_transaction_seconds"].samples)
    assert [it.value for it in families["baton_storage_in_sync"].samples] == [1]
    assert buckets == sorted(buckets) and seconds > 0
    assert buckets[-1] == count == families["baton_commits"].samples[0].value == 2
