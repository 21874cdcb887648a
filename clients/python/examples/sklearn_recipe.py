"""Moves a logistic model between scikit-learn and the JSON of `ecstream model export|import`."""

from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import ArrayLike, NDArray
from sklearn.linear_model import LogisticRegression


def standardize_features(model: dict[str, Any], frame: pd.DataFrame) -> NDArray[np.float64]:
    """Returns the features as the cluster's model sees them."""
    return np.column_stack([_standardize_feature(feature, frame) for feature in model["features"]])


def _standardize_feature(feature: dict[str, Any], frame: pd.DataFrame) -> ArrayLike:
    if feature.get("hashed"):
        raise ValueError(f"the column {feature['name']!r} is hashed, so it has no dense weight")
    if "category" not in feature:
        return np.asarray(
            ((frame[feature["name"]] - feature["offset"]) / feature["scale"]).fillna(0)
        )
    column, category = frame[feature["column"]], feature["category"]
    if column.dtype.kind in "iuf":
        return np.asarray((column == pd.to_numeric(category, errors="coerce")).fillna(False), float)
    texts = column.astype(str).str.strip()
    if feature.get("match") == "exact" and column.dtype != bool:
        return np.asarray(texts == category, float)
    return np.asarray(texts.str.lower() == category.lower(), float)


def convert_to_sklearn(model: dict[str, Any]) -> LogisticRegression:
    estimator = LogisticRegression()
    estimator.classes_ = np.array([0, 1])
    estimator.coef_ = np.array([model["weights"]])
    estimator.intercept_ = np.array([model["intercept"]])
    return estimator


def convert_from_sklearn(model: dict[str, Any], estimator: LogisticRegression) -> dict[str, Any]:
    """Returns `model` with the coefficients of an estimator fitted on standardized features."""
    return {**model, "weights": estimator.coef_[0].tolist(), "intercept": estimator.intercept_[0]}
