"""Returns the prediction that River or Vowpal Wabbit serves for each event of a workload."""

import numpy as np
import vowpalwabbit
from river import linear_model, optim
from workloads import Floats, Workload


class RiverModel(linear_model.LogisticRegression):
    """conda-forge's River 0.13.0 fails on float * VectorDict; this computes the same gradient."""

    def _eval_gradient_one(
        self, features: dict[int, float], label: bool, weight: float
    ) -> tuple[dict[int, float], float]:
        residual = weight * self.loss.gradient(y_true=label, y_pred=self._raw_dot_one(features))
        return {index: residual * value for index, value in features.items()}, residual


def predict_with_river(workload: Workload, optimizer: optim.base.Optimizer | None) -> Floats:
    model = RiverModel(optimizer)
    predictions = []
    for features, label in workload.iterate_steps():
        if label is None:
            predictions.append(model.predict_proba_one(features)[True])
        else:
            model.learn_one(features, label == 1)
    return np.array(predictions)


def predict_with_vowpal_wabbit(workload: Workload, options: str) -> Floats:
    model = vowpalwabbit.Workspace(f"--quiet --loss_function logistic --link logistic {options}")
    predictions = []
    examples = workload.format_examples()
    labels = workload.events["label"].to_numpy()
    for row, is_label in zip(workload.rows, workload.is_label, strict=True):
        if is_label:
            model.learn(f"{2 * labels[row] - 1} {examples[row]}")
        else:
            predictions.append(model.predict(examples[row]))
    return np.array(predictions)
