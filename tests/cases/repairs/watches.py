"""watches.py SCENE: a session behind a proxy holds a row that a direct session waits for, while the proxy's watch is reset.
Exits 1 if the holder loses its transaction (or, for `killed`, keeps it). Run it in a network namespace of its own."""
import os, re, select, signal, socket, subprocess, sys, time
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../proxy")
from rig import *
scene = sys.argv[1]
sh = lambda text: subprocess.run(text, shell=True, capture_output=True, text=True, check=True).stdout
sh("ip link set lo up; nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }'")
cluster = Cluster(1)
holder, idle, waiter = Client(), Client(), Client(PORT)
holder.rows("create table t (k int primary key, v int); insert into t values (1, 0)")
idle.rows("create temp table mine as select 7"); idle.rows("select pg_advisory_lock(5)")
holder.rows("begin"); holder.rows("update t set v = v + 1")
waiter.send(query("update t set v = v + 10"))
def received():
    text = sh(f"ss -Htin state established dport = :{PORT}").replace("\n\t", " ")
    return {int(a): int(b) for a, b in re.findall(r"127.0.0.1:(\d+) +127.*?data_segs_in:(\d+)", text)}
done = set()
def reset():
    for _ in range(20):
        before = received(); time.sleep(.35)
        ports = [p for p, n in received().items() if n >= before.get(p, n) + 2 and p not in done]
        if len(ports) == 1: break
    else: give_up("no watch")
    if scene.startswith("frozen"): cluster.tell("proxy", signal.SIGSTOP)
    if not CONTROL:
        done.update(ports); sh(f"nft add rule ip t c tcp sport {PORT} tcp dport {ports[0]} reject with tcp reset")
    if scene == "both-ends" or scene == "twice" and len(done) == 1:
        sh(f"ss -K state established sport = :{ports[0]} dport = :{PORT}")
time.sleep(1)
if scene in ("one-end", "both-ends", "frozen"):
    for _ in range(1 if scene == "frozen" else 4):
        reset(); time.sleep(3.5)
        if select.select([waiter.socket], [], [], 0)[0]: break
    cluster.tell("proxy", signal.SIGCONT)
elif scene in ("pause-proxy", "pause-node"):
    who = "proxy" if scene == "pause-proxy" else 1
    cluster.tell(who, signal.SIGSTOP); time.sleep(5); cluster.tell(who, signal.SIGCONT); time.sleep(4)
elif scene == "twice":
    reset(); began = time.time(); time.sleep(.3); reset(); print(f"the resets are {time.time() - began:.2f} s apart"); time.sleep(4)
elif scene == "lost-syn":
    reset(); sh(f"nft 'add rule ip t c tcp dport {PORT} tcp flags == syn quota until 70 bytes drop'"); time.sleep(5)
elif scene == "drain-proxy":
    cluster.tell("proxy", signal.SIGTERM); time.sleep(4)
elif scene == "killed":
    cluster.stop("proxy"); began = time.time(); print(scene, waiter.until(), time.time() - began); sys.exit(0)
def tell(client, sql):
    try: return client.ask(sql)
    except (Ended, OSError) as end: return [repr(end)]
commit = tell(holder, "commit")
print(f"{scene}: after {len(done)} resets COMMIT got {commit}; the bystander {tell(idle, 'table mine')}; the waiter {waiter.until()}; v = {waiter.rows('select v from t')};",
      "the node ended the sessions" if "a proxy is silent" in cluster.log(1) else "the node ended nothing")
sys.exit(int("C COMMIT" not in commit))
