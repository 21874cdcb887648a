#!/usr/bin/env python3
"""Copies an exported model from standard input, with every hashed weight small and not zero."""

import json
import random
import sys


def main() -> None:
    model = json.load(sys.stdin)
    generator = random.Random(1)
    model["hashed_weights"] = [generator.randint(1, 9) / 1000 for _ in model["hashed_weights"]]
    json.dump(model, sys.stdout)


if __name__ == "__main__":
    main()
