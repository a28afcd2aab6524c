"""Shared by the cases here: ../power/disks.py, and an archive beside its cluster."""
import os, socket, sys, urllib.error, urllib.request
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "power"))
from disks import *


def start_archive(cluster):
    cluster.launch("archive", "archive", "--storage", cluster.storage, "--to", f"{cluster.dir}/archive", "--http", f"127.0.0.1:{PORT + 18}")


def health():
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{PORT + 18}/health", timeout=2) as answer:
            return answer.status
    except urllib.error.HTTPError as error:
        return error.code
    except OSError:
        return None


def copy(source, target):
    shell(f"rm -rf {target} && cp -a --sparse=always {source} {target}")


def ask_restored(cluster, query, *more, place="archive"):
    """Restores the archive, and runs it as r3 and n3. Returns the restore's words and the answer, which is None if it refused."""
    shutil.rmtree(cluster.folder("r3"), ignore_errors=True)
    done = subprocess.run([BATON, "restore", "--from", f"{cluster.dir}/{place}", "--dir", cluster.folder("r3"), *more], capture_output=True, text=True)
    words = (done.stdout + done.stderr).strip().replace(cluster.dir + "/", "")
    if done.returncode:
        return words, None
    kept, cluster.storage, cluster.replicas = (cluster.storage, cluster.replicas), cluster.address("r3"), ["r3"]
    cluster.start("r3")
    cluster.start("n3")
    cluster.storage, cluster.replicas = kept
    soon(20, lambda: cluster.serves("n3"))
    answer = cluster.attempt("n3", query)
    cluster.stop("n3", "r3")
    return words, answer


def relay(port, target, delay):
    """A longer cable: passes connections to `port` on to `target`, and holds each answer back for `delay` seconds."""
    def pump(source, sink, delay):
        try:
            while data := source.recv(1 << 20):
                sleep(delay)
                sink.sendall(data)
        except OSError:
            pass
        sink.close()

    def serve(listener=socket.create_server(("127.0.0.1", port))):
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", target))
            for source, sink, pause in (near, far, 0), (far, near, delay):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=pump, args=(source, sink, pause), daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()


def on_a_disk_that_can_die(cluster, name):
    """Returns the function that makes it hang."""
    shell(f"cc -shared -fPIC -o {cluster.dir}/dead.so {os.path.dirname(os.path.abspath(__file__))}/dead_disk.c")
    cluster.env[name] = dict(LD_PRELOAD=f"{cluster.dir}/dead.so", DISK_HANGS=f"{cluster.dir}/hangs")
    return lambda: open(f"{cluster.dir}/hangs", "w").close()
