"""Runs the pods of an API server that has no nodes, with runc, until it gets SIGTERM.

It stands in for the scheduler, the kubelet, DNS and storage that binds a claim at its first use.
Each pod gets its own network namespace on one bridge, and the volumes, arguments, user, memory limit and HTTP probes of its spec.

Usage: run_pods.py IMAGE_ROOT IMAGE_CONFIG_JSON STATE_DIRECTORY
"""

import base64
import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Json = dict[str, Any]

image_root, image_config_file, state_directory = map(Path, sys.argv[1:])
image: Json = json.loads(image_config_file.read_text())
hosts_file = state_directory / "hosts"
runc = ["runc", "--root", str(state_directory / "runc")]
address_indexes: dict[str, int] = {}


@dataclass
class RunningPod:
    uid: str
    process: subprocess.Popen[bytes]
    is_ready: bool = False


def run_command(*command: str) -> str:
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def fetch_objects(kind: str) -> dict[str, Json]:
    items = json.loads(run_command("kubectl", "get", kind, "--output", "json"))["items"]
    return {item["metadata"]["name"]: item for item in items}


def patch_status(kind: str, name: str, status: Json) -> None:
    """Ignores a failure, because the object may have been deleted."""
    patch = ["--subresource", "status", "--patch", json.dumps({"status": status})]
    subprocess.run(["kubectl", "patch", kind, name, *patch], capture_output=True)


def get_address(pod_name: str) -> str:
    return f"10.244.0.{address_indexes[pod_name]}"


def create_network(pod: Json) -> None:
    """A pod that is created again keeps its namespace and address."""
    name = pod["metadata"]["name"]
    if name in address_indexes:
        return
    address_indexes[name] = len(address_indexes) + 2
    link = f"pod{address_indexes[name]}"
    run_command("ip", "netns", "add", name)
    run_command(*f"ip link add {link} master pods up type veth peer eth0 netns {name}".split())
    run_command(*f"ip -n {name} address add {get_address(name)}/24 dev eth0".split())
    for device in ("lo", "eth0"):
        run_command(*f"ip -n {name} link set {device} up".split())
    domain = f"{pod['spec'].get('subdomain')}.{pod['metadata']['namespace']}.svc.cluster.local"
    with hosts_file.open("a") as hosts:
        hosts.write(f"{get_address(name)} {name}.{domain} {name}\n")


def create_volume(volume: Json, pod_directory: Path, objects: dict[str, dict[str, Json]]) -> Path:
    claim = volume.get("persistentVolumeClaim")
    directory = (
        state_directory / "claims" / objects["pvc"][claim["claimName"]]["metadata"]["uid"]
        if claim
        else pod_directory / volume["name"]
    )
    if claim:
        patch_status("pvc", claim["claimName"], {"phase": "Bound"})
    directory.mkdir(parents=True, exist_ok=True)
    directory.chmod(0o777)
    for source in volume.get("projected", {}).get("sources", []):
        [(kind, reference)] = source.items()
        for item in reference["items"]:
            text = objects[kind][reference["name"]]["data"][item["key"]]
            file = directory / item["path"]
            file.parent.mkdir(exist_ok=True)
            file.write_bytes(base64.b64decode(text) if kind == "secret" else text.encode())
    return directory


def start_pod(pod: Json, objects: dict[str, dict[str, Json]]) -> RunningPod:
    name, uid = pod["metadata"]["name"], pod["metadata"]["uid"]
    [container] = pod["spec"]["containers"]
    bundle = state_directory / "pods" / uid
    bundle.mkdir(parents=True, exist_ok=True)
    volumes = {v["name"]: create_volume(v, bundle, objects) for v in pod["spec"]["volumes"]}
    variables = {
        variable["name"]: variable.get("value")
        or pod["metadata"]["labels"][variable["valueFrom"]["fieldRef"]["fieldPath"].split("'")[1]]
        for variable in container.get("env", [])
    }
    arguments = container.get("command", image["Entrypoint"]) + container.get("args", [])
    user_id, group_id = map(int, image["User"].split(":"))

    run_command("runc", "spec", "--bundle", str(bundle))
    config = json.loads((bundle / "config.json").read_text())
    config["hostname"] = name
    config["root"] = {"path": str(image_root), "readonly": True}
    config["process"].update(
        terminal=False,
        user={"uid": user_id, "gid": group_id},
        cwd=image["WorkingDir"],
        capabilities={},
        rlimits=[],
        env=image["Env"] + [f"{key}={value}" for key, value in variables.items()],
        args=[re.sub(r"\$\((\w+)\)", lambda match: variables[match[1]], a) for a in arguments],
    )
    binds = {m["mountPath"]: (volumes[m["name"]], m.get("readOnly")) for m in container["volumeMounts"]}
    for destination, (source, is_read_only) in (binds | {"/etc/hosts": (hosts_file, True)}).items():
        options = ["bind", "ro" if is_read_only else "rw"]
        config["mounts"].append({"destination": destination, "source": str(source), "options": options})
    limit = container["resources"]["limits"]["memory"]
    config["linux"]["resources"].update(
        memory={"limit": int(limit[:-2]) << {"Mi": 20, "Gi": 30}[limit[-2:]]},
        cpu={"cpus": ",".join(map(str, os.sched_getaffinity(0)))},
    )
    for namespace in config["linux"]["namespaces"]:
        if namespace["type"] == "network":
            namespace["path"] = f"/run/netns/{name}"
    (bundle / "config.json").write_text(json.dumps(config))
    with (state_directory / f"{name}.log").open("ab") as log:
        command = [*runc, "run", "--bundle", str(bundle), name]
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    return RunningPod(uid, process)


def check_probes(pod: Json) -> bool:
    """Like the kubelet, it sends no certificate and verifies none."""
    [container] = pod["spec"]["containers"]
    requests = [value["httpGet"] for key, value in container.items() if key.endswith("Probe")]
    address = get_address(pod["metadata"]["name"])
    urls = [f"{r['scheme'].lower()}://{address}:{r['port']}{r['path']}" for r in requests]
    curl = "curl --silent --fail --insecure --noproxy * --max-time 3".split()
    return all(subprocess.run([*curl, url], capture_output=True).returncode == 0 for url in urls)


def report_status(pod: Json, running: RunningPod) -> None:
    exit_code = running.process.poll()
    phase = "Running" if exit_code is None else "Succeeded" if exit_code == 0 else "Failed"
    is_ready = exit_code is None and (running.is_ready or check_probes(pod))
    if (phase, is_ready) != (pod["status"]["phase"], running.is_ready):
        running.is_ready = is_ready
        status = {"phase": phase, "conditions": [{"type": "Ready", "status": str(is_ready)}]}
        patch_status("pod", pod["metadata"]["name"], status)


def stop_pods(pods: list[RunningPod]) -> None:
    """runc forwards the signal to the container's first process."""
    for pod in pods:
        pod.process.terminate()
    for pod in pods:
        pod.process.wait(timeout=30)


def main() -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    hosts_file.write_text("127.0.0.1 localhost\n")
    run_command(*"ip link add pods up type bridge".split())
    run_command(*"ip address add 10.244.0.1/24 dev pods".split())
    running: dict[str, RunningPod] = {}
    try:
        while True:
            pods = fetch_objects("pods")
            uids = {pod["metadata"]["uid"] for pod in pods.values()}
            stop_pods([running.pop(name) for name in list(running) if running[name].uid not in uids])
            if new_pods := [pod for name, pod in pods.items() if name not in running]:
                objects = {kind: fetch_objects(kind) for kind in ("configMap", "secret", "pvc")}
                for pod in new_pods:
                    create_network(pod)
                for pod in new_pods:
                    # The pod waits while an object that it mounts is missing.
                    with contextlib.suppress(KeyError):
                        running[pod["metadata"]["name"]] = start_pod(pod, objects)
            for name, running_pod in running.items():
                report_status(pods[name], running_pod)
            time.sleep(1)
    finally:
        stop_pods(list(running.values()))


main()
