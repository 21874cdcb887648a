"""Compares the results with the reference model."""

from itertools import pairwise

import numpy as np

import workload
from history import History, require_condition
from reference import Trainer


def check_model(history: History) -> dict[str, object]:
    """P4 and P6. Returns figures for the summary."""
    results, changes = history.results, history.changes
    batches = results["batch"].to_numpy()
    largest_batch = results["batch"].value_counts().max()
    require_condition(largest_batch <= history.jobs[0]["batch"]["max_events"], "P4 batch size")
    for side in ("left", "right"):
        first_offsets = batches.searchsorted(changes["batch"].to_numpy(), side)
        require_condition(np.array_equal(first_offsets, changes["offset"]), "P4 offset of a change")
    trainer = Trainer(history.jobs, set(changes["argument"][changes["kind"] == "rollback"]))
    max_error = 0.0
    omitted_counts = []
    for index, (start, end) in enumerate(pairwise([0, *changes["offset"], len(results)])):
        if index > 0:
            kind, argument, batch = changes[["kind", "argument", "batch"]].to_numpy()[index - 1]
            if kind == "promotion":
                export = history.promoted_models[f"promoted-{batch}-{argument}.json"]
                omitted_counts.append(trainer.count_omitted_updates(export))
                trainer.promote_challenger(export)
                require_condition(trainer.version == argument, "P4 version of a promotion")
            else:
                trainer.apply_change(kind, argument)
        if start == end:
            continue
        part = results[start:end].reset_index(drop=True)
        events = workload.create_events(part["event_id"].to_numpy(), history.is_hashed)
        for column in ("stream", "label"):
            require_condition(events[column].equals(part[column]), f"P2 column {column}")
        probabilities, versions = trainer.score_events(events, batches[start:end])
        is_expected = np.array_equal(versions, part["model_version"])
        require_condition(is_expected, f"P4 model version at offsets {start} to {end}")
        errors = np.abs(part["probability"].to_numpy() / probabilities - 1)
        wrong_offsets = start + np.flatnonzero(~(errors <= 1e-9))
        require_condition(not len(wrong_offsets), f"P6 probability at offsets {wrong_offsets[:5]}")
        max_error = max(max_error, errors.max())
    weight_count = int(np.count_nonzero(trainer.model.hashed_weights))
    return {
        "max_relative_error": max_error,
        "nonzero_hashed_weights": weight_count,
        "last_updates_omitted_by_promotions": omitted_counts,
    }
