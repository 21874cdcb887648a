"""Selects the nodes of a fault."""

import random

from cluster import Cluster, Node
from network import CLIENTS


def select_target(cluster: Cluster, target: str, generator: random.Random) -> list[Node]:
    match target:
        case "all":
            return cluster.nodes
        case "clients":
            return [CLIENTS]
        case "zone":
            return cluster.select_nodes("zone", generator.choice(cluster.nodes)["zone"])
        case "trainers":
            return cluster.find_training_pair()
        case "trainer":
            return [generator.choice(cluster.find_training_pair())]
        case "leader":
            controllers = cluster.select_nodes("role", "controller")
            return [max(controllers, key=lambda n: cluster.read_metric(n, "controller_leader"))]
        case "parity":
            return [
                node
                for group in cluster.list_groups()
                for node in generator.sample(group, cluster.parity_count)
            ]
        case "processors" | "sources" | "sinks" | "controllers":
            return cluster.select_nodes("role", target[:-1])
    return [generator.choice(cluster.select_nodes("role", target))]


def merge_groups(groups: list[list[Node]]) -> list[Node]:
    return list({node["id"]: node for group in groups for node in group}.values())
