"""The cluster page hides no trouble, and blames nobody who is sound."""

import os
import re
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import psycopg
import pytest
from playwright.sync_api import Page, expect

from browser import open_page, page_key
from cluster import SECRET, Node, baton_up, eventually, freeze, own_processes

pytestmark = own_processes


@contextmanager
def frozen(*pids: int) -> Iterator[None]:
    for pid in pids:
        freeze(pid)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def await_members(node: Node, count: int) -> None:
    eventually(lambda: node.answers("SELECT count(*) FROM baton_nodes", str(count)))


def test_a_node_that_is_out_outlasts_restarts_of_the_others(page: Page) -> None:
    with baton_up() as (*others, lost), frozen(lost.pid()):
        await_members(others[0], 2)
        for node in others:
            os.kill(node.pid(), signal.SIGKILL)
            await_members(node, 2)
            # Each node's page has a store of its own in the browser.
            open_page(page, node)
            expect(page.locator("#summary.bad")).to_contain_text("2 members serving, node 3 out")


def test_the_history_says_that_a_node_lost_its_majority(page: Page) -> None:
    with baton_up() as (node, *others):
        open_page(page, node)
        with frozen(*(other.pid() for other in others)):
            expect(page.locator("#summary.bad")).to_contain_text("0 of")
            expect(page.locator("#commits .outage").nth(4)).to_be_visible()
        reason = r"Node 1 had stopped \d+,\d+ ms before: it could not reach half of the nodes"
        recovery = page.locator("article", has_text=re.compile(reason))
        expect(recovery).to_contain_text("since nodes 2, 3 were silent")
        expect(recovery).to_contain_text(re.compile(r"fence, at most \d+,\d+ ms"))


def test_block_servers_are_shown_as_they_are_or_as_not_known(page: Page) -> None:
    with baton_up("--storage-servers=3", "--block-servers=3") as (node, *_):
        open_page(page, node)
        expect(page.locator("#block-servers b")).to_have_text(["in sync"] * 3)
        headers = {"Authorization": f"Bearer {page_key(node)}"}
        cluster = page.request.get(f"{page.url}cluster.json", headers=headers).json()
        with frozen(node.storage_pid(1), node.storage_pid(2)):
            expect(page.locator("#summary.bad")).to_contain_text("servers' state is not known")
            expect(page.locator("#block-servers td", has_text="not known")).to_have_count(3)

        cluster["blocks"]["servers"][0]["state"] = "catching up"
        page.route("**/cluster.json", lambda route: route.fulfill(json=cluster))
        expect(page.locator("#summary.bad")).to_contain_text("1 of 3 block servers not in sync")


def test_the_figures_are_those_of_the_present_work(page: Page) -> None:
    with baton_up() as (node, *_):
        node.psql("""CREATE TABLE loaded AS SELECT generate_series(1, 50000) n;
            CREATE TABLE busy AS SELECT 1 n; SET app.tenant TO acme_corp;""")
        open_page(page, node)
        first = page.locator("#tables td").first
        expect(first).to_have_text("public.loaded")
        eventually(lambda: node.answers("TABLE busy", "1") and first.inner_text() == "public.busy")

        times, near = page.locator("#latency output"), re.compile(r"1,1\d\d ms / 1,1\d\d ms")
        sleep = "SELECT pg_sleep(1.1)"
        eventually(lambda: node.answers(sleep, "") and bool(near.match(times.inner_text())))
        assert node.psql("SELECT query FROM pg_stat_statements WHERE query ~ '^SET app'") != ""
        assert node.psql("SELECT query FROM pg_stat_statements WHERE query ~ 'acme'") == ""


@pytest.mark.skipif(os.geteuid() != 0, reason="it mounts a small disk")
def test_a_full_disk_is_named_until_there_is_room(
    page: Page, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "none", tmp_path], check=True)
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    insert = "INSERT INTO t SELECT repeat(md5(n::text), 30) FROM generate_series(1, 2000) n"
    try:
        with baton_up() as (node, *_), psycopg.connect(node.url(), autocommit=True) as session:
            session.execute("CREATE TABLE t (memo text)")
            open_page(page, node)

            def is_named() -> bool:
                with suppress(psycopg.errors.DiskFull):
                    session.execute(insert)
                return "storage's disk is full" in page.locator("#summary").inner_text()

            eventually(is_named)
            assert "baton_storage_full 1" in page.request.get(f"{page.url}metrics").text()
            subprocess.run(["mount", "-o", "remount,size=1g", tmp_path], check=True)
            expect(page.locator("#summary.good")).to_be_visible()
    finally:
        subprocess.run(["umount", "--lazy", tmp_path], check=True)


def test_a_gateways_error_is_not_taken_for_a_wrong_key(page: Page) -> None:
    with baton_up() as (node, *_):
        page.route("**/cluster.json", lambda route: route.fulfill(status=502))
        open_page(page, node)
        expect(page.locator("#summary")).to_contain_text("This node does not answer")


def test_a_slot_is_named_before_it_is_lost(page: Page) -> None:
    with baton_up() as (node, *_), psycopg.connect(node.url(), autocommit=True) as session:
        session.execute("CREATE TABLE t (memo text); CREATE PUBLICATION p FOR ALL TABLES")
        session.execute("ALTER ROLE ALL SET max_slot_wal_keep_size = '1MB'")
        session.execute("SELECT pg_create_logical_replication_slot('idle', 'pgoutput')")
        open_page(page, node)
        for words, lost in [("slot idle has used 66% of its room", 0), ("slot idle is lost", 1)]:
            session.execute("INSERT INTO t VALUES (repeat('x', 700000))")
            expect(page.locator("#summary")).to_contain_text(words)
            metrics = page.request.get(f"{page.url}metrics").text()
            assert f'baton_slot_lost{{slot="idle"}} {lost}' in metrics
            assert 'baton_slot_max_lag_bytes{slot="idle"} 1048576' in metrics


@pytest.mark.skipif(os.geteuid() != 0, reason="it mounts a small disk")
def test_a_disk_is_named_before_it_is_full(
    page: Page, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "none", tmp_path], check=True)
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    try:
        with baton_up() as (node, *_):
            open_page(page, node)
            expect(page.locator("#summary.good")).to_be_visible()

            def figure(name: str) -> int:
                metrics = page.request.get(f"{page.url}metrics").text()
                return int(re.findall(rf"baton_storage_{name}\{{.* (\d+)", metrics)[0])

            taken = shutil.disk_usage(tmp_path).used
            assert figure("bytes") == pytest.approx(taken, rel=0.1)
            assert figure("free_bytes") == pytest.approx(2**31 - taken, rel=0.1)
            subprocess.run(["mount", "-o", f"remount,size={taken * 7 // 6}", tmp_path], check=True)
            warning = re.compile(r"storage has used [89]\d% of its room")
            expect(page.locator("#summary.bad")).to_contain_text(warning)
            status = [os.environ["BATON"], "status", "--storage", node.option("--storage")]
            assert "is short of room" in node.run("env", f"BATON_SECRET={SECRET}", *status)
            node.psql("CREATE TABLE t AS SELECT 1")
    finally:
        subprocess.run(["umount", "--lazy", tmp_path], check=True)


def test_a_node_that_keeps_crashing_is_named_while_it_is_in(page: Page) -> None:
    with baton_up() as (node, _, victim):
        open_page(page, node)
        for _crash in range(2):
            before = node.psql("SELECT life FROM baton_nodes WHERE id = 3").strip()
            os.kill(victim.pid(), signal.SIGKILL)
            is_back = f"SELECT life > {before} FROM baton_nodes WHERE id = 3"
            eventually(partial(node.answers, is_back, "t"))
        expect(page.locator("#summary.bad")).to_contain_text(
            "3 of 3 members serving, node 3 out repeatedly"
        )


def test_the_slowest_statement_and_the_blocker_are_shown(page: Page) -> None:
    with baton_up() as (node, *_), psycopg.connect(node.url()) as holder:
        node.psql("CREATE TABLE account AS SELECT 7 id; ALTER TABLE account ADD PRIMARY KEY (id)")
        node.psql("".join(f"SELECT pg_sleep(0.002) busy{n};" * 250 for n in range(5)))
        node.psql("SELECT pg_sleep(0.4) AS slow")
        open_page(page, node)
        expect(page.locator("#slowest")).to_contain_text("AS slow")
        holder.execute("SELECT FROM account FOR UPDATE")
        with subprocess.Popen(["psql", "-Xqc", "DELETE FROM account"], env=node.environment()):
            try:
                cells = page.locator("#waits td")
                expect(cells.nth(3)).to_have_text(str(holder.info.backend_pid))
                assert cells.all_inner_texts()[:2] == ["account", "7"]
                cells.first.select_text()
                waited = cells.last.inner_text()
                expect(cells.last).not_to_have_text(waited)
                assert page.evaluate("getSelection().toString()") == "account"
            finally:
                holder.rollback()
        page.set_viewport_size({"width": 390, "height": 800})
        assert page.locator("#statements td").first.evaluate("it => it.offsetWidth") >= 260


def test_asking_for_an_id_is_no_commit(page: Page) -> None:
    with baton_up() as (node, *_):
        node.psql("CREATE TABLE t (n int)")

        def commits() -> int:
            metrics = page.request.get(f"http://127.0.0.1:{node.http_port()}/metrics").text()
            return int(re.findall(r"\nbaton_commits_total (\d+)", metrics)[0])

        before = commits()
        node.psql("SELECT baton_next_xact_id(); SELECT 1; INSERT INTO t VALUES (1);" * 10)
        assert commits() - before == 20
