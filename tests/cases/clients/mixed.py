"""A cluster whose servers may each run $BATON or 0.9.0, which $BATON_090 names, and a consumer of the feed."""
import select, sys, threading
import psycopg2, psycopg2.extras
from rig import *
OLD, NEW = os.environ.get("BATON_090"), BATON

def finish(code, *words):
    print(*words); atexit._run_exitfuncs(); os._exit(code)

class Mixed(Cluster):
    def __init__(self, nodes, storage=OLD, proxy=NEW):
        self.programs = {"storage": storage, "proxy": proxy, **dict(enumerate(nodes, 1))}
        super().__init__(len(nodes), proxy=["--spread-sessions"])
    def spawn(self, name, *arguments):
        with open(f"{self.dir}/{name}.log", "a") as log:
            self.running[name] = subprocess.Popen([self.programs[name], *arguments], env=self.env, stdout=log, stderr=log)
    def start(self, number, wait=True):
        self.spawn(number, "node", "--id", str(number), "--storage", f"127.0.0.1:{PORT + 10}", "--sql", f"127.0.0.1:{PORT + number - 1}",
                   "--peer", f"127.0.0.1:{PORT + 4 + number}", "--cache", "128MiB", "--threads", "2", "--silence-ms", "2000", "--spill-dir", self.dir)
        self.serves(PORT + number - 1)
    def replace(self, name, program, how=signal.SIGTERM):
        self.stop(name, how); self.programs[name] = program
        if name == "storage":
            self.spawn("storage", "storage", "--dir", self.dir + "/s", "--listen", f"127.0.0.1:{PORT + 10}", "--cache", "64MiB", "--threads", "2"); sleep(1.5)
        else: self.start(name)
    def finalize(self):
        for _ in range(20):
            done = subprocess.run([NEW, "finalize", "--storage", f"127.0.0.1:{PORT + 10}"], env=self.env, capture_output=True, text=True)
            if done.returncode == 0: return
            sleep(1)
        give_up(done.stdout + done.stderr)
    def log(self, name):
        with open(f"{self.dir}/{name}.log") as log: return log.read()

def background(work, *arguments):
    thread = threading.Thread(target=work, args=arguments, daemon=True); thread.start(); return thread

def values(data, at):
    count, at, row = struct.unpack_from("!h", data, at)[0], at + 2, []
    for _ in range(count):
        at += 1
        if data[at - 1:at] != b"t": row.append(None); continue
        size = struct.unpack_from("!i", data, at)[0]; row.append(data[at + 4:at + 4 + size].decode()); at += 4 + size
    return row, at

def consume(slot, port, state, apply):
    """Calls apply(end, changes) for each transaction, and connects again from its last position."""
    while not state.get("stop"):
        try:
            link = psycopg2.connect(host="127.0.0.1", port=port(), user="baton", password="pw", dbname="baton", connection_factory=psycopg2.extras.LogicalReplicationConnection)
            cursor, names, until = link.cursor(), {}, now() + state.get("spell", 1e9)
            cursor.start_replication(slot, start_lsn=state.get("at", 0), options={"proto_version": "1", "publication_names": "p"})
            while now() < until and not state.get("stop"):
                it = cursor.read_message()
                if not it: select.select([cursor], [], [], .1); continue
                data, kind = it.payload, it.payload[:1]
                if kind == b"B": changes = []
                elif kind == b"R": names[data[1:5]] = data[5:].split(b"\0")[1].decode()
                elif kind in b"IU":
                    at = 5 if data[5:6] == b"N" else values(data, 6)[1]
                    changes.append((names[data[1:5]], values(data, at + 1)[0]))
                elif kind == b"C":
                    end = struct.unpack_from("!Q", data, 10)[0]
                    apply(end, changes); state["at"] = end; cursor.send_feedback(flush_lsn=end, force=state.get("eager") or end % 16 == 0)
            link.close()
        except psycopg2.Error as error:
            state.setdefault("errors", []).append(f"{error.pgcode} {str(error).strip()[:200]}"); sleep(.2)
            try: link.close()
            except Exception: pass
