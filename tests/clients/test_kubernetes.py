"""The manifests, without Kubernetes: each pod is a process with a loopback address of its own."""

import os
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, closing, suppress
from functools import partial
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

import pytest
import yaml

from cluster import PASSWORD, ROOT, SECRET, Node, baton, eventually, own_processes

MANIFESTS = [ROOT / f"deploy/kubernetes/{it}.yaml" for it in ["storage", "nodes", "application"]]


def test_the_manifests_fit_the_schemas_of_kubernetes() -> None:
    subprocess.run(["kubernetes-validate", "--strict", *MANIFESTS], check=True)


def pods() -> Iterator[tuple[str, int, dict[str, Any]]]:
    """The host name, the index and Baton's container of each."""
    for item in (it for file in MANIFESTS for it in yaml.safe_load_all(file.read_text())):
        spec = item["spec"]
        for index in range(spec.get("replicas", 0)):
            pod = spec["template"]["spec"]
            host = f"{item['metadata']['name']}-{index}.{spec.get('serviceName')}"
            yield host, index, pod.get("initContainers", pod["containers"])[0]


def test_a_node_under_kubernetes_has_a_folder_to_spill_to() -> None:
    node = next(container for *_, container in pods() if container["args"][0] == "node")
    writable = [it["mountPath"] for it in node["volumeMounts"] if not it.get("readOnly")]
    assert "/var/tmp" in writable


def passes(address: str, probe: dict[str, Any]) -> bool:
    with closing(HTTPConnection(address, probe["port"])) as connection, suppress(OSError):
        connection.request("GET", probe["path"])
        return connection.getresponse().status == 200
    return False


def certify(folder: Path, addresses: Iterable[str]) -> Path:
    """Makes the files of the authority and of the nodes' certificate."""
    folder.mkdir()
    names = ",".join(f"IP:{address}" for address in addresses)
    signed = f"-CA ca.crt -CAkey ca.key -addext subjectAltName={names}"
    for name, options in ("ca", ""), ("tls", f"{signed} -addext basicConstraints=CA:FALSE"):
        command = f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN={name} {options}"
        files = ["-keyout", f"{name}.key", "-out", f"{name}.crt"]
        subprocess.run([*command.split(), *files], cwd=folder, check=True, capture_output=True)
    return folder


@own_processes
def test_their_commands_make_a_cluster_that_passes_their_probes(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("BATON_CREATE", "1")
    addresses = {pod[0]: f"127.9.{os.getpid() % 256}.{at}" for at, pod in enumerate(pods(), 1)}
    secrets = certify(tmp_path / "secrets", addresses.values())
    (secrets / "BATON_SECRET").write_text(SECRET)
    (secrets / "BATON_PASSWORD").write_text(PASSWORD)
    with ExitStack() as stack:
        for host, index, container in pods():
            fields = {"POD_IP": addresses[host], "POD_INDEX": str(index)}
            meanings = {
                f"$({it['name']})": fields[it["name"]]
                for it in container["env"]
                if "valueFrom" in it
            }
            meanings |= addresses | {"127.0.0.1": addresses[host]}
            for mount in container.get("volumeMounts", []):
                meanings[mount["mountPath"]] = str(tmp_path / host)
                if mount["name"] in ("tls", "secrets"):
                    meanings[mount["mountPath"]] = str(secrets)
            command = " ".join(container["args"])
            variables = {it["name"]: it["value"] for it in container["env"] if "value" in it}
            for word, meaning in meanings.items():
                command = command.replace(word, meaning)
                variables = {name: it.replace(word, meaning) for name, it in variables.items()}
            small = ["--threads=2", *([] if container["name"] == "proxy" else ["--cache=32MiB"])]
            log = tmp_path / f"{host}.log"
            stack.enter_context(baton(log, *command.split(), *small, variables=variables))
        for host, _, container in pods():
            for probe in (value for key, value in container.items() if key.endswith("Probe")):
                eventually(partial(passes, addresses[host], probe["httpGet"]))
        proxy = Node(addresses[host], 5432, "baton", PASSWORD, "baton")
        eventually(lambda: proxy.answers("SELECT count(*) FROM baton_nodes", "3"))
