#!/usr/bin/env python3
"""Prints labelled events of 100,000 customers, each with its own effect.

Usage: write-customers.py ROW_COUNT
"""

import itertools
import math
import random
import sys

CUSTOMER_COUNT = 100_000
LANE_COUNT = 300


def main() -> None:
    row_count = int(sys.argv[1])
    generator = random.Random(1)
    effects = [generator.gauss(0, 1.5) for _ in range(CUSTOMER_COUNT)]
    # A few customers are far busier than the rest, but nearly all of them occur.
    weights = list(itertools.accumulate((rank + 1) ** -0.5 for rank in range(CUSTOMER_COUNT)))
    customers = generator.choices(range(CUSTOMER_COUNT), cum_weights=weights, k=row_count)
    print("stream,event_id,label,x,customer,lane,date")
    for row, customer in enumerate(customers):
        x = generator.gauss(0, 1)
        lane = generator.randrange(LANE_COUNT)
        margin = 0.5 * x + effects[customer] + (lane % 3 - 1) / 2
        label = int(generator.random() < 1 / (1 + math.exp(-margin)))
        date = f"2027-01-{1 + 28 * row // row_count:02}"
        print(f"s,{row},{label},{x:.3f},c{customer},l{lane},{date}")


if __name__ == "__main__":
    main()
