"""Two nodes and a proxy on three block servers. `account` lies in the first extent, which is the root's, so it needs none of them."""
import os, sys, threading
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "block-servers"))
from spread import *

c = Spread(3, 3, nodes=2, cache="2MiB", begin=False)
for node in c.nodes:
    c.options[node] = ["--silence-ms", 2000]
c.begin()
c.sql("n1", "create table account (id int primary key, balance int not null, memo text)",
      "insert into account select i, 0 from generate_series(0, 9) i",
      "create table archive (id serial primary key, pad text)")
for node in c.nodes:
    c.sql(node, "insert into archive (pad) select repeat('x', 1000) from generate_series(1, 9000)", "select * from account")
with open(f"{c.dir}/proxy.log", "w") as log:
    c.running["proxy"] = subprocess.Popen([BATON, "proxy", "--listen", f"127.0.0.1:{PORT + 18}", "--nodes", ",".join(map(c.address, c.nodes)),
                                           "--threads", "1", "--memory", "64MiB"], stdout=log, stderr=log, preexec_fn=dies_with_parent)
sleep(1.5)


def proxied():
    return psycopg.connect(host="127.0.0.1", port=PORT + 18, user="baton", dbname="baton", autocommit=True, connect_timeout=10, sslmode="disable")


def turn_over_caches():
    for node in c.nodes:
        c.sql(node, "checkpoint", "select count((select pad from archive where id = g * 37 % 18000)) from generate_series(1, 4000) g")


def timed(connection, sql):
    """The tag or the error, and the seconds that it took."""
    began = now()
    try:
        said = connection.execute(sql).statusmessage
    except psycopg.Error as error:
        said = error.sqlstate or "a reset"
    return said, round(now() - began, 1)


def together(jobs):
    results = [None] * len(jobs)
    threads = [threading.Thread(target=lambda i=i: results.__setitem__(i, timed(*jobs[i])), daemon=True) for i in range(len(jobs))]
    [thread.start() for thread in threads]
    within(45, lambda: None not in results)
    return [result or ("no answer", 45) for result in results]
